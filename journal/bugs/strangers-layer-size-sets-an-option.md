# A stranger's checkpoint set any text on an object that a layer refers to

**Found by** an independent test of the operator's tools.

**How it showed.** A model keeps `self.args = args`. With no `--trust`, a resume of someone else's folder set `args.on_done`, and the script ran that command. 0.5.0 has the same line.

**Cause.** A snapshot lists the integers that changed with a tensor, such as `config.vocab_size`. The saver checked that they did, and the restore set whatever was listed. Layouts bear no seal.

**Fix.** The restore applies the saver's rule: the place held an integer at `join`, and a tensor's axis goes from that length to the new one. Anything else is refused by name.

**Test.** `tests/state/test_strangers_layouts.py`.

**Cost.** A script that was edited so that such an integer begins with a third value needs `--trust`. A layer's own attributes count as `state`, so a stranger still chooses them.

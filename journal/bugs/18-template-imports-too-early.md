# The template's imports changed what a script computed

**Found by.** An independent test of the bugs that the journal and the manual had listed.

**How it showed.** A script replaced `torch.nn.MSELoss` and then imported a Llama. Its first loss
was 2.99 under `python`, and 8.94 under `samestep run`.

**Cause.** The template loaded `torch._dynamo` and much of `transformers` ahead of the script's
statements.

**Fix.** `ahead.py` is deleted, with its search of the source, its watch on variables and the second
start that it could cause. The template loads only NumPy and torch, if they open the script.

**Test.** `test_the_template_loads_nothing_that_the_script_has_yet_to_import`, in
`tests/worker/test_as_launched.py`. It replaces `test_ahead.py`.

**Cost.** Each worker imports those modules itself. `../starting-workers.md` has the earlier
measurement: a killed worker of a tiny model with AdamW cost 2.3 to 2.5 s in place of 0.24, and each
worker about 95 MiB more. It was not measured again.

# `train` moved a weight whose address the program held

**Found by** an independent test of the bugs that the journal and the manual had listed.

**How it showed.** A loss function read a weight through its `data_ptr()`, as a C kernel would.
Under `train` it read freed memory, and gave another digest with exit 0.

**Cause.** To save a comparison and a copy, a weight with no other holder was moved into the
machine's one copy. An address is no holder.

**Fix.** Weights never move. Each is compared with the machine's copy before the update, and copied
back after it. The code for frozen and for misaligned weights, which only moving needed, is gone.
The optimizer's state still lies in the one copy.

**Test.** `ReadsAWeightByItsAddress` in `tests/pytorch/test_plain_twins.py`, which compares `train`
and `backward` bit for bit with a loop that has no samestep. It fails on d97963f.

**Cost.** Each worker holds its own weights again, frozen ones too. `safe-sharing.md` measured this
design at 680 ms a step for 620, and 2.25 GiB for 1.84.

**Other ways.** Wrapping `data_ptr` would miss C++ extensions, and calls made before samestep is
imported. Mapping the shared pages over the weight's own addresses would move nothing, but a
weight's offset in its page differs between workers, and a file can be mapped only at one. Moving
nothing at all was measured at 3.18 GiB. An address of the optimizer's state can still go stale, but
torch's own `load_state_dict` replaces those tensors at every restore.

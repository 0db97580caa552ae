# Each sharded step sent N(N-1) messages about withheld slots

**How it showed.** A design review counted 4,032 `Withholding` messages a step on 64 simulated machines, though nobody withheld.

**Cause.** The first such message also says that a machine has the state, and each machine sent it to every other.

**The fix.** It goes up the voting teams to the first machine, and down again: 14, 138 and 1,998 messages at 8, 70 and 1,000 machines, for 56 and 4,830 at the first two.
Heads that tell each other would still be a square up to 32 machines, where each is its own head. The price is up to four hops, and no word until all have the state.

**Tests.** `tests/simulation/test_width.py` counts them. `tests/protocol/test_withholding.py` reorders and repeats them.

# A new worker votes, with no pass, while two machines follow (open)

**Seen.** `python -m tests.simulation stages --first 280 --seeds 1 --trace` at bc01d20a: "a0 supplies a step, and missed its pass". It was one of 354 seeds of that mode.

**What happens.** After a new leader and a lost machine, a live view starts at step 9, where the slots go from 2 to 7. Two machines follow from its first directive,
though none is `behind` or held back. One of them has the state of step 9, and the other is needy. A third is needy too, is admitted, contributes, and votes with no findings of a pass.
The referee forbids that, for the reason in `12-followers-pass-uncompared.md`. No wrong state or digest was seen, since the run ends there.

**Not known.** Whether the change of slots is a cause. The leader chooses followers in `cover.py`, which the stages did not touch. But the same seed passes with
each of four fixed numbers, and so do 450 other seeds with 7 slots. It has no story of its own yet.

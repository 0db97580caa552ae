# A new worker voted, with no pass, while two machines followed

**Found by** the simulator: `stages` seed 280 at bc01d20a ended with "a0 supplies a step, and missed its pass". No wrong state or digest was seen.
[A follower's pass](12-followers-pass-uncompared.md) would have gone uncompared.

**A wrong guess.** The step was one at which the slots change, and 450 seeds with fixed slots passed. The slots have no part in it.

**Cause.** Whether the job may cover is asked twice. The roll call asks under the old view, and `Cover.enter_view` under the new one.
A survivor's replay had just come to the cursor, where `may_cover` says no. So the roll call made a plain live view, in which new machines are *needy* and vote,
and not *behind*. Under that view the answer was yes, so the machines that lacked a worker were made to follow a step that a needy one supplied.
The roll call has other reasons of its own not to cover, such as `matches_at`, which lead to the same kind of view.

**Fix.** The first step of a live view with needy machines needs every rank, unless the job is sharded. That rests on the view alone, whatever the roll call's reason.
It costs that step a wait for the new workers, one of which it awaited anyway.

**Test.** `test_needy_stories.py`, with four fixed slots. All 12 choices of the lost and the short machine made such a view with a follower.
The referee objected to none of them, so the story asserts on the directive. Seed 280 passes, as did 200 seeds of `followers`, 150 of `stages`, 100 of `survivors` and 60 of `alone`.

# Laying the code out

## The problem

A review of 0.2.0 found the layers sound and the listing useless. `protocol/`, `worker/` and `cli/`
were flat lists of 21 to 27 files. Many names were private metaphors (crew, seat, farm, healer,
vigil, standing) that the architecture page never used, and thirteen class names meant more than one
thing. `Leader` kept its phase in seven flags, and four classes wrote into a worker's record.

## What we chose

| Question | Choice | Why |
| --- | --- | --- |
| When | After the speed work, in one step | A move conflicts with every change that is under way |
| How to move 100 modules | A throwaway script that rewrote imports and identifiers | It could be run again on each new main |
| The leader's states | Two classes, `RollCall` and `Running`, with the table in a docstring | Each phase has fields that mean nothing in the other |
| A worker's states | An enum and a table that the code enforces | Its phases share all their fields |
| A worker's exit | A flag beside the phase | The leader needs to know in which phase it ended |
| Experiments | Left as they ran, with a table of commits | Rewritten imports would suggest that they run today |

Three things that the review listed as written twice stay apart. The launcher, the agent and the
index's pool start children in three ways that share only `system/linux.py`. Reading a ledger takes
the copy that an election would adopt, while `verify` must read them all, so they share only the
comparison of two copies. The state's outline is stored in snapshots, and does not enter objects.

## What failed

- The script renamed by word, and strict mypy accepted all of it. The tests found three wrong
  renames: a keyword that shared a moved module's name, a method that then clashed with a field, and
  `verdict`, which in one test is a word of nftables. The last showed only in the slow tests.
- Enforcing the life cycle turned two misuses, such as a forked child that calls `join`, into a crash
  of the agent. They now stop the job with the cause.
- The split introduced a `Follower` that was no coordinator, and "pack" still meant both small keys
  and compression. We saw neither until a reader tripped over them.

## How we checked

The simulator's traces for 100 seeds were the same before and after the member was split, but for
the order within one set. Four alternating runs on a quiet 32-core machine, from 66b7525 to 81e478d,
gave these medians of p50:

| ms a step | Before | After |
| --- | --- | --- |
| 8 workers, 4 KiB | 3.89 | 3.71 |
| 8 workers, 64 MiB | 13.6 | 13.8 |
| 4 agents, 64 MiB | 35.4 | 35.0 |
| 300 keys, 16 MiB | 19.2 | 18.2 |

With 4 agents, two of the four later runs had a step of over 130 ms, and none of the earlier ones
did. Two of four further runs had one too, of 185 and 318 ms. We have not found the cause.

A model that had not seen the code chose five changes, and named their files from the listing and the
architecture page. It got three right. It looked for the workers' environment in `worker/`, and for
the threshold of compression in the data path, because that module was called `packer.py`.
We renamed it, and added a line to the page. A second model, allowed two files for each guess as the
first was, then got five of five, two of them changes that the first had chosen too.

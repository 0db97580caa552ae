# Keeping two functions out of one named evaluation

## The problem

Ranks that pass one `name` to `job.evaluate` share its parts. Two ranks whose functions summed to 640 and 64,000 both got 32,320, with exit 0.
That function multiplied by `(1, 100)[job.rank]`. A correct function that only logs `job.rank` cannot be told from it if each part is computed
once, as `bugs/14-named-evaluation-mixes-functions.md` shows. So a fix must repeat a call or refuse correct programs.

## Options

| Option | Verdict |
| --- | --- |
| Share only among ranks whose functions read the same values | Built for 0.4. It is right, but a function that logs its rank took 8.9 s on 8 workers in place of 1.1 s |
| Refuse functions that read different values | Not built. It would refuse a device's name or a log's path, and a counter would be refused only after a fault had reset it |
| Every rank computes one common part, and a difference stops the job | Built, and kept for a short while. `tests/programs` then counted 30 calls for the plain twin's 25, in an ordinary program with no fault. Every timing also had to be declared |
| **Compare what the functions read, and compute a common part only where that differs** | Chosen. That program is back at 25 calls |

So the reading of the program, which is a guess, never stops a job or changes a sum. It only decides whether one part is audited.

## How it works

`worker/function_digests.py` makes two digests. Functions with other *code* are summed apart. The other digest covers what the function *reads*: the program's
own code that it can reach, the plain values in its globals, closure and defaults, and the rank if that code names it. Of an object it follows only the attributes that
the code names, since nearly every `args` or trainer holds something that differs by process.

The first part that any rank reports is the *sample*, and is stored with the sums. A rank with another digest computes that part before its work counts or it gets the total.
Fixing part 0 as the sample was simpler, but the others would then wait for whichever rank had taken that part, and it may be dead or frozen.

## Whole totals in place of the sample

Two functions can agree on the sample and differ later, and were then mixed. Wrong answers come before speed, so the sample is gone.

Summing such ranks apart was the first plan. But ranks with one name are promised the same sums, and a timing that goes into `state` relies on that, also in a function that logs its rank.
So each group of ranks that read the same makes its own total. The first is stored. Each other must match it, but for the keys in `varying`, and then gets the stored one.
No group waits for another, so a dead one holds up nobody. The stored result lists each digest that has matched. Without that list, late ranks computed again: 87 tasks for 6, with 64 ranks in two groups.

The price is that of the first option above: a function that names its rank is computed in full on each rank.

## What it misses

Differences that the digest does not see: in a file that is opened, a server, or inside a library. See `bugs/named-functions-agree-on-the-sample.md`.

# Slots that move, and zones that nobody named

This follows [finding-the-schedule.md](finding-the-schedule.md).

## Problem

A zone sends one vector over its link for each subtree that its slots make up. 256 slots in a row are one
subtree, and 255 are eight. The schedule spared the link only while every machine had its first slots, and
the examples use `balance`. Counting the routes showed five separate causes.

| 64 machines in two zones of 32. Crossings each way | Before | Named with `--zone` | Now, named or not | What mended it |
| --- | --- | --- | --- | --- |
| Slots traded inside each zone | 4.0 | 4.0 | 1 | Dealing down the teams |
| Slots traded between the zones | 3.5 | 3.5 | 3.5, and avoided | The forecast charges for it |
| A machine of the second zone follows | 3.0 | 3.0 | 1 | Its slots stay near it |
| A machine of the first zone follows | 4.8 | 1.0 | 1 | It leaves a gap in the teams |
| The job has shrunk by a machine of the first zone; of the second | 4.8; 3.0 | 3.5; 3.0 | 1; 1 | Round totals, and borders that move |
| Zones of 24 and 40 | 2.25 | 1.5 | 1.5 | Borders are inferred |

A follower also fetched each step's result from any machine, which is half a crossing more. It now asks
its own team first. And while any machine followed, all lost their learned shares. They now keep them.

## Dealing down the teams

Each machine had one subtree for each binary digit of its count, but all the large subtrees came first, and
the small ones lay at the far end of the tree, whichever zone they were for.

| Option | Why it does or does not serve |
| --- | --- |
| Each machine keeps a run of slots | A zone is whole, but one odd count shifts all later machines off their subtrees |
| Deal within each team of the schedule | A trial sends parts of one vector under two schedules, and the slots can suit only one |
| Send a stray slot to its own zone, to be added there | One more crossing in place of 2.5, but a second kind of route |
| **Deal to the zones, then to their halves, and so on** | Every team of every schedule, and every machine, has the fewest subtrees that its total allows |

We had expected the levels to compete. They do not: adding two totals only ever carries two equal subtrees
into one, so the digits of a sum can always be cut back into the digits of its parts. At 1,000 machines the
deal takes 9 ms, where the old one took 6.

## Which slots may cross

A rule that none may would leave a slow zone slow, even in a job that hardly uses the network. So the forecast
makes two sets of counts, traded within the schedule's largest teams and traded freely, and charges half an
exchange for each further subtree of such a team. On a flat network that is too much, but trading among 32
machines gains nearly as much as among 64.

A follower's slots must be dealt at once, by each machine alone, with no forecast. Its zone takes them while a
third of that zone at most follows, which bounds the cost at half as much compute again. Where no zone is known,
they are spread as evenly as before, but the nearest machines take the odd ones. In the main job all are odd.

## Shrinking

A machine that stays silent leaves the view if there is no spare, and we first missed that. Every later place
then shifted across the border, and on its return the machine sat last, in the other zone, for good. Now the
borders follow the machines, and a host goes back to its place in `--hosts`. 512 slots on 63 machines leave 8
over, and those go to the side whose total they make round. That is free, since some machine takes a ninth slot
anyway. It serves until a zone of 32 has lost four.

Growing also made the search try the wider rivals again at once, and on real machines the probe of one team then
cost 4 s after every paused machine. A restarted machine began a round of trials too, so with a fault a minute they
would always use their whole 2%. Now only a machine that is new to the job, or a change of over a quarter, does that.

## Finding a border

| Sign | Why it does or does not serve |
| --- | --- |
| Try borders, and time the steps | There are too many, and a border that is one place off is no better than none |
| The votes' arrival times | They exist only within the smallest teams, which a border need not cut |
| A ping to each neighbour | It passes two event loops, and is one sample |
| The shortest round trip | It shows distance, but not a narrow link between near racks |
| **The kernel's smoothed round trip on the data connections** | It costs no traffic, and has the full link's queue in it. Nested teams already have connections at every level |

Each heartbeat has a byte for each place. A connection is slow if it takes twice as long as the median one
between neighbours. A border is a place across which three quarters of the connections are slow. The leader
looks at steps 2, 4, 8, ... of a view, which takes 11 ms at 1,000 machines. A border that cuts no team of the best
schedule is taken at once. Any other becomes a rival, so a wrong guess costs a trial and no more.

Zones whose hosts are interleaved in `--hosts`, and a zone of one machine, still need `--zone`.

## On one machine

16 agents in two namespaces, 8 MiB, and cores that were several times oversubscribed, so trust the crossings more
than the times. Each is one run. Compression takes up to 14% off the crossings.

| Crossings, and ms a step | Before | Now |
| --- | --- | --- |
| 400 Mbit/s, 128 slots, one machine paused | 3.5 to 4.1; 760 to 910 | 0.8 to 1.0; 385 to 485 |
| The same with `--zone` | 3.0 to 3.1; 650 to 675 | 0.9; 385 to 460 |
| 1 Gbit/s, 64 slots, one machine three times as slow | 2.4 to 2.9; 770 to 920 | 0.9 to 1.1; 600 to 725 |
| 400 Mbit/s, unnamed zones of 6 and 10 | 2.6 to 3.1; 530 to 620 | 1.2 to 1.4; 270 to 400 |

In the third row the old code also kept its first teams of four, since with scattered slots no rival did better.

## On 32 machines

Four-core virtual machines in two sites with a round trip of 3 ms, 8 workers each, 64 MiB and no option set, at
9b82aea. The time is the median from step 12 on, in one run. The delays are the median connection's at the
leader's looks, up to the one that followed the probe of a single team.

| Network | Zones | ms a step | Delay within a zone, ms | Across | The border was first seen at step |
| --- | --- | --- | --- | --- | --- |
| Flat | | 488 | 6 to 10 | 5 to 12 | Never |
| 5 Gbit/s | 16 and 16 | 498 | 5 to 7 | 6 to 11, then 43 | 16 |
| 1 Gbit/s | 16 and 16 | 563 | 6 | 13 to 25, then 45 | 2 |
| 5 Gbit/s | 12 and 16 | 582 | 5 to 7 | 7 to 13, then 32 | 16 |
| 1 Gbit/s | 12 and 16 | 761 | 5 | 13 to 26, then 54 | 2 |

A link that the first schedule does not fill shows only once a probe has filled it, and that comes soon. No look
found a wrong border. The last two rows cross 1.5 to 2 times.

An earlier cluster, of 64, had taken 1,071 ms at 1 Gbit/s, where the link allows 537, and 1.27 times the flat network's time at
5 Gbit/s. We had meant to look for idle time on the link, but there was little left to find. Compression had since
moved into C, which lowers the link's time to about 460 ms, and this cluster had no very slow machine. We did not
separate the two.

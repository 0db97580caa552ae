# The redesigns on real machines

## The questions

1. How long is the rebuilt large step on 32 machines, and where does the rest go? The stand-in takes 50.4 s for an aim of 48, and 60 s once the host's cores carry the target's load.
   There all machines share one host's cores and memory, and pages and links cost little. So it cannot say what to mend next. 0.6.0 runs on the same machines, since their hosts' load varies by the day, and gives the digests.
2. What share of its calm rate does a pool of 128 keep, when a machine goes every 20 s or every 5 s? One host holds 48 agents with tiny vectors, and has no links.

The smallest clusters that answer are the targets' own.
3. Do the new saves, losses and resumes hold at full size, in time and within 16 GiB? One host has a sixteenth of the model. A quarter of seed 21 asks that before a whole hour is spent, since it loses all machines early and comes back on 16.
4. How many steps does the bad hour of seed 6 make, with a fixed pool's digests? And how fast are 15 machines?
5. Does a pool with its own coordinators hold at 500 machines, through churn and a killed leader? One host fits 48 agents, and the simulator has no sockets and no store.

# Where the time goes, at full size

**The question.** On real machines, which phase of a step holds each target back from its limit, and are the machines busy, late or waiting?
One host cannot say. Its fresh pages and its network cost far less, its machines are all alike, and it lacks the memory for the large target.
The smallest clusters that answer are the targets' own: 32 machines for the large one, and 64 for the wide one.

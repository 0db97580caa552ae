# A row reached the callback without a metric that the ledger got later

**Found by** the simulator: `entrants`, seed 136. No entrant had a part in it.

**Cause.** A follower keeps its passes' metrics for its next vote, and the leader holds those rows back while it owes passes. Its worker was then killed.
A machine with no state owes no pass, so the rows were sent. But its agent still had the metrics, and gave them with its successor's first vote.

**Options.** To drop them with the worker would lose an evaluation that was made. To hold rows back for every machine that starts would delay the callback at each fault.

**Fix.** A heartbeat says whether the machine has such metrics, and only then do rows wait for one that has no state.

**Test.** That seed, which failed without the fix.

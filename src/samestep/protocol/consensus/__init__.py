"""Agreement on the ledger, even when a minority of disks come back empty or old.

`docs/ledger.md` lists the twelve rules, and comments here cite them by number.

    messages      what coordinators send each other
    log           one coordinator's copy, and the order in which it reaches the disk
    lineage       whether a peer's log is of the same history (rule 8)
    heritage      whether enough of the job's last ledgers are there (rule 9)
    peers         who can be heard, and whether an election could be won
    election      the candidate (rules 2 to 4)
    replication   the leader and the follower (rules 5 and 6)
    node          one coordinator: its role, its seat (rules 10 to 12), and what is reported
"""

from samestep.protocol.consensus.log import LogDisk, Write
from samestep.protocol.consensus.messages import Block, Message, Outline, PeerStatus, Position
from samestep.protocol.consensus.node import TICK_S, Host, Lead, Listener, Node

__all__ = [
    "TICK_S",
    "Block",
    "Host",
    "Lead",
    "Listener",
    "LogDisk",
    "Message",
    "Node",
    "Outline",
    "PeerStatus",
    "Position",
    "Write",
]

# Leads on seats, stops and hosts

The runs had real processes on loopback addresses, with a time-out of 3 s.

| Lead | Tried | Verdict |
| --- | --- | --- |
| A copied folder undoes a stop | A pool was stopped and resumed. A host's `--dir` and the shared folder were copied as it ran, and it was stopped again. That host was launched on its old copy, and then with the old shared folder laid over the present one too | Harmless. Both launches exited 75. A `stop` on the copy is refused by name. A shared folder that is wholly replaced by an older one has no sign of the stop |
| An unreachable spare takes a live seat | A host that refuses calls | [Mended](bugs/unreachable-spare-takes-a-seat.md) |
| A newcomer with a wrong secret deposes a waiting pool | One such machine for 40 s, beside one of a pool of 2 to 3 | Mended with [`cut-off-machine-deposes-sound-pool`](bugs/cut-off-machine-deposes-sound-pool.md). The first set stayed, and trained when a third machine came. The newcomer printed nothing in that time. By reading, as many such machines as the pool's least would still take it over |
| No seat moves after the last step | Two losses during an export | [Mended](bugs/no-seat-moves-after-the-last-step.md) |
| N8: coordinators by hand skip the guards | | [Mended](bugs/coordinators-by-hand-skip-rule-9.md) |
| N9: a last entry is replaced | | [Mended](bugs/last-entry-replaced-in-silence.md) |
| N41: races on the lease | | The renewal is [mended](bugs/old-sets-lease-keeps-the-next-out.md), and the late write [narrowed](bugs/late-write-halts-both-runs-rest.md) |
| Kubernetes never replaces a pod on a dead node | Reading alone | No pod can mend it without rights over the cluster. Dropping the failure policy would retry a broken script 20 times, and let two pods have one name. The manual gives the operator's step |

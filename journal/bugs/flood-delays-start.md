# A flood of connections delays the job's own (open)

**Found by** reading the fix for [idle connections](idle-connections.md).

**How it shows.** A new connection waits half a second for each lobby's worth of strangers ahead of it. A lobby has an eighth of the descriptors. Links that are up are not
affected, but a start and every new view need new ones. A flood that keeps the wait above `--machine-timeout` holds them up for as long as it lasts.

**Cause.** A listener cannot tell its own job's caller from a stranger before it has accepted the connection and sent a challenge.

| Option | Why it was not taken |
| --- | --- |
| `TCP_DEFER_ACCEPT` | A stranger who sends one byte is accepted as before |
| A share of the lobby for each address | Under `run`, and behind a proxy or NAT, all callers have one address |
| A shorter stay | The job's own callers [push each other out](../sealed-frames.md#the-lobby) |
| A proof in the caller's first bytes | It can be replayed, and a stranger still takes a place until those bytes are due |

None of these was built. Two others were, as prototypes, and ran against one listener with a lobby of 16 places.
The first two columns give the wait of one real caller behind 160 strangers. The last has 64 real callers, with a round trip of 50 ms.

| Lobby | Silent strangers | Strangers who send a challenge | Real callers who got in |
| --- | --- | --- | --- |
| As it is | 5.02 s | 5.01 s | 64 |
| A silent caller's time in the kernel's queue counts as its stay | 0.53 s | 5.02 s | 64 |
| A random caller makes room at once | 0.03 s | 0.04 s | 16 |

A challenge needs no secret, so the first stops nobody who means it. The second cuts the job's own links. Neither was kept.
The first together with a proof in the first bytes is untried. It changes the handshake, and would let a mere capture test guesses of the secret.

Whoever can flood a port can usually fill the link too, so the remedy is a firewall.

**Test.** An expected failure in `tests/open/test_outsiders.py`.

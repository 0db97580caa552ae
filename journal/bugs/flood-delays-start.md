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

None of these was built. Whoever can flood a port can usually fill the link too, so the remedy is a firewall.

**Test.** An expected failure in `tests/open/test_outsiders.py`.

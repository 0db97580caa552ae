# A proved connection obeyed frames that neither end had sent

**Found by** an independent test of suspected bugs in storage and the guards.

**How it showed.** `status` reached a coordinator through a relay with no secret. The relay kept the connection, sent a `StopRequest`, and the job stopped.

**Cause.** The handshake derived no key, and a frame had only a checksum that anyone can compute.

**Fix.** Every frame on a network is [sealed](../sealed-frames.md) with a key of its connection and direction, and with its number.

**Tests.** `test_a_relay_cannot_add_a_frame`, and on real processes `test_bad_bytes_and_wrong_secrets_cost_only_the_connection`.

**Cost.** About 8 µs and 16 bytes for each frame. Processes of earlier versions cannot connect.

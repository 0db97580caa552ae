# Every port answered a challenge before the caller had proved anything

**Found by** an independent test of suspected bugs in storage and the guards.

**How it showed.** A caller sent 16 bytes, and got an HMAC against which guesses at the secret could be tested offline.

**Cause.** Both ends answered as soon as they had the other's challenge.

**Fix.** The listener answers only a right proof. [The design](../sealed-frames.md) says why a caller still has to go first.

**Test.** `test_nothing_that_a_stranger_hears_depends_on_the_secret`.

**Cost.** One more round trip for each connection.

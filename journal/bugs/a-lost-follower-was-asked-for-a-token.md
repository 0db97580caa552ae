# A new leader waited for ever for a lost follower's token (never released)

**How it showed.** Seed 8005 of `followers` never ended.

**Cause.** A roll call [within a step](../changes.md#a-roll-call-within-a-step) keeps lost followers listed. But the first view after a new token needs each machine to have found it.

**Fix.** They are dropped in that case. **Test.** That seed, which failed without the fix.

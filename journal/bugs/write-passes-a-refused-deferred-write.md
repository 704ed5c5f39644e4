# A write took effect behind a deferred write that was refused

Status: fixed.

Found by a test on real processes, by someone who did not write [deferred commands](../deferred-commands.md). It was new with that design, and in no release.

**How it showed.** The links into a node were 3.2 s late, and a pipelined `GET` met an overdue key. Three `RPUSH`es behind it got `UNKNOWN`, `TRYAGAIN` and `1`. Resending the second put it behind the third.

**Cause.** The first write's time ran out, which broke the suspension. That refused only the commands in the line at that moment. The third write joined the line afterwards. The second then came back from the log, and was refused alone.

**Fix.** A command that comes back to a broken suspension takes the line's new commands with it, whatever broke it. See `refuseReturned` in `replica/deferred.go`. The connection's veto stops those that come later.

**Test.** `sim.TestNothingPassesADeferredWriteThatIsRefused`, and the mutant `deferred/nothing_passes_a_refused_write`.

**Cost.** Such a write gets `TRYAGAIN`.

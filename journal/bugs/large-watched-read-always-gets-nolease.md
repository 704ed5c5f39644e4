# A large watched read got NOLEASE at every node

Status: fixed. The fix applies from feature level 2.

Found by the review that listed the bugs of c38c3840, on real processes.

**How it showed.** On an idle cluster, a watched transaction with an `MGET` of 60,000 keys got `NOLEASE` at all three nodes. Without `WATCH` it was answered.

**Cause.** A watched read goes through the log, where each key cost four times more of the limit on work. The refusal told the client to find a node that could answer locally, and none can.

**Fix.** What a read pays to be in the log, or to be forwarded, no longer counts against its limit. Its user is still charged for it. A read that is too much work anywhere gets the `ERR` that says so.

**Test.** `server.TestALargeWatchedReadIsAnswered`.

**Cost.** The widest read takes its node's applier as long as any other command of the greatest size, besides its parsing.

# `FENCE` replied while the writes that it had let through were yet to take effect

Status: fixed.

Found by the review that listed the bugs of 580e070.

**How it showed.** With no fault, `FENCE` replied, a key was absent, and then it had the value of an `MSETFENCED` from before the fence. So `perch import` could report success while an earlier run's keys still changed.

**Cause.** A fence is judged in log order, but `FENCE` names no key, so it waited for no responder and was released ahead of those writes.

**Fix.** [Slots are released in log order](log-order-release.md). When `FENCE` replies, every earlier write is released, and no read can miss it.

**Tests.** `sim.TestFenceRepliesAfterTheWritesThatItLetThrough` fails under the mutant `R5/log_order_for_fences`. The demonstration is quiet. That also removes the tie between the commands of one lane, which
[another fix](once-fence.md) added, and which by itself keeps them in order too.

**Cost.** `FENCE` takes as long as the slowest write ahead of it.

**Second reading.** It rests on the order of release alone, and [that reading](log-order-release.md) found no wrong answer.

# Many takeovers during an outage of the backups left a gap

Status: fixed.

Found by a test of the backups on real processes, by someone who did not write them.

**How it showed.** After 70 takeovers with the folder away, the keeper began a new timeline. No position of the outage could be restored.

**Cause.** The lineage had dropped the run in which the kept log ended, and the keeper took that for another log.

**Fix.** The keeper reads the authors of the entries in between, and works the digests forward from the last object's (`Lineage.TraceBack`). That proves the logs equal or different, and gives each new segment its digest.
If the node lacks those entries, the timeline goes on only if no forced recovery has come between. The heartbeat has the era for that.

**Tests.** `keeper.TestManyTakeoversDuringAnOutageLeaveNoGap` and `TestALogThatCannotBeComparedBeginsATimelineOnlyAfterARecovery`, with the mutants `vault/a_dropped_run_is_traced` and `vault/a_trace_must_meet_the_lineage`.

**Cost.** That part of the log is read twice.

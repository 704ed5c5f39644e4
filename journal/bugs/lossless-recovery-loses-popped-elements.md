# A recovery on good disks lost the elements that blocking pops had taken

Status: fixed.

Found by a test of real processes by someone who did not write the edge.

**How it showed.** Two of three voters crashed, one returned with its good disk, and `perch recover` ran. Each of 40 workers in `BLPOP jobs 0` at an edge got `UNKNOWN`, and 40 of 3,000 jobs reached nobody.

**Cause.** At any change of log, the edge and the Go client gave up every write in doubt. But the new era had each pop, with its token and its reply.

**Fix.** If the cluster's id is the same, an attempt of a blocking pop is sent again under its old token. If the new log has it, it gets the kept reply. If not, the element is still there, and it runs once.
Either way its token is used, so no late copy can [pass later writes](edge-reorders-writes-across-a-recovery.md). Writes in doubt before it are forfeited first.

After a restore a pop still gets `UNKNOWN`. So do `LPOP`, `GETDEL` and scripts after a recovery, as in any outage that outlasts their deadline.
Below feature level 2, so does [a pop that is pipelined behind another write in doubt](edge-below-level-2-hangs-or-drops-replies.md).

**Tests.** `relay.TestAPopKeepsItsReplyThroughARecovery`, and `TestAPopInDoubtFollowsARecovery` in `edge` and `client`. Each fails under a mutant that restores the old rule. `relay.TestNoWritePassesAPopThatFollowsARecovery` checks the order.

**Cost.** One more method of the Go client, `HasSameClusterAs`.

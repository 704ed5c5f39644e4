# One stalled log and a clean restart stopped the cluster

Status: fixed.

Found by replaying other systems' bug reports.

**How it showed.** Three voters logged to pipes, and the standby's collector stalled. Every `/readyz` answered 200. After a clean restart of the leader, no node took a write for the 20 s watched. Writes resumed 0.3 s after the pipe was drained.

**Cause.** `slog` wrote to standard error on the caller's goroutine, under a lock that all callers share. The protocol's loop logs when it takes over.

**The whole kind.**

| what happens to the output | before | now |
|---|---|---|
| A full pipe, a terminal stopped with Ctrl-S, a hung disk | The node froze at its next line, and could not exit either. | Up to 1 MiB of lines wait. Later ones are dropped. |
| The pipe's reader exits | `SIGPIPE` ended the node. | Ignored. Lines are dropped. |
| The terminal closes | `SIGHUP` ended the node. | Ignored, as by Redis. |
| A background job writes to a terminal with `tostop` | `SIGTTOU` stopped the node. | Ignored. |
| A full disk | Lines were lost unnoticed, and the next began within a torn one. | They are counted, and the next line starts afresh. |
| A library uses the standard logger | It wrote directly. | It goes through the same queue. |

**Fix.** `sys/logs` queues lines, and one goroutine writes them. `perch_log_lines_dropped_total` counts the lost ones, and the log says how many once its output works again.
The process's last words go through the same queue. Every exit, and the restart after damage, waits up to 1 s for it to empty.

**Not chosen.** `O_NONBLOCK` on standard error would also change it for the shell or supervisor that shares it, and does nothing for a file on a hung disk.

**A wrong first draft** put the notice of dropped lines into the queue. That was still full, so the notice was dropped too.

**Tests.** `node.TestANodeStartsServesAndStopsWithAFullPipeForItsLog`, `TestANodeOutlivesTheReaderOfItsLogAndItsTerminal` and `TestANodeCountsTheLogLinesThatAFullDiskRefuses` failed before. `TestANodesLastLinesAreWritten` guards the cost of the fix.

**What remains.** The Go runtime prints a panic by itself, which needed [a fix of its own](crashed-node-hangs-on-a-full-log-pipe.md). Lines that are still queued at a `SIGKILL` are lost.

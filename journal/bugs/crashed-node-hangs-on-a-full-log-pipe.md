# A node that crashed with a full log pipe never exited

Status: fixed.

Found by the review that listed the bugs of c38c3840, on real processes.

**How it showed.** Standard error was a full pipe, and `SIGABRT` stood in for a panic. The process was still there 20 s later, and answered nothing.

**Cause.** Go's runtime writes its report straight to descriptor 2, past the queue of `sys/logs`. The edge did the same.

**Fix.** A node or an edge makes that descriptor non-blocking (`logs/stderr.go`). The log's own lines still wait for room, in Go's poller.
The flag [would also change the output for a shell or supervisor](blocked-log-freezes-the-node.md), so a pipe or a terminal is first opened anew, through `/proc`.
A socket or another user's pipe cannot be, and gets the flag as it is. Supervisors make those for one service.

**Tests.** `node.TestANodeThatCrashesWithAFullPipeForItsLogExits`, `TestANodeThatCrashesWithAFullSocketForItsLogExits` and `TestTheReportOfACrashReachesAPipeWithRoom`.

**Cost.** A report loses what its reader has no room for. A pipe holds 64 KiB, and the cause and the failing goroutine come first.

**Rejected.** `debug.SetCrashOutput` only adds a second copy. A timer in the kernel that kills a silent process would also kill a paused one.

**What is left.** The report still waits for a log file on a hung disk, and for a stopped terminal that cannot be opened anew.

# A node that crashes with a full log pipe never exits

Status: open.

Found by the review that listed the bugs of c38c3840, on real processes.

**How it showed.** Standard error was a full pipe, and `SIGABRT` stood in for a panic. The process was still there 20 s later, and answered nothing.

**Cause.** Go's runtime writes its report straight to descriptor 2, past the queue of `sys/logs`. The edge does the same.

**Test.** `node.TestANodeThatCrashesWithAFullPipeForItsLogExits` is expected to fail. It passes with a file for the log.

**What is left.** No fix has been tried. `O_NONBLOCK` [would also change the pipe for the supervisor](blocked-log-freezes-the-node.md).

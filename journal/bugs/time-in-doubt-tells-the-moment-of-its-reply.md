# At a node that doubted the time, a `TIME` between writes told the moment of its reply

Status: fixed.

Found by a test of restarts on real processes, by someone who did not write it. 918943ab has it too.

**How it showed.** Just after a restart, `SET y 1; TIME; GET k; SET y 2` told a time 200 ms past the deadline of `k`, and showed `k`.

**Cause.** A node in doubt does not send such a `TIME` through the log. It then told the present, once the write ahead of it was answered. So did a `TIME` that was given up before it started.

**Fix.** Both tell the moment at which they were asked.

**Test.** `server.TestATimeThatHasNoDateIsNotFromAfterTheCommandsBehindIt`, with a mutant.

**Cost.** None.

# Commands behind a blocked pop ran after their client had gone

Status: fixed.

Found by a test of the commands by someone who did not write them.

**How it showed.** A worker pipelined 20 `BLPOP jobs 0` and an `INCR`, and hung up. A job that was pushed afterwards was taken, and reached nobody. After `CLIENT KILL`, the connection took all 20.

**The cause.** The pop gave up when its client had gone, and the receiver then went on with the input that it had read. `CLIENT KILL` only ended the next read of the socket, so it woke no pop. `AWAITKEYS` and `XREAD BLOCK` had both faults too.

**The fix.** When a command that has blocked is over, `endIfGone` looks for its client. If that has gone, no more input is taken, and the commands that are queued fail without starting. A kill ends every blocked command at once, and the receiver heeds it after each of its waits.

**The test.** `server.TestCommandsBehindABlockedOneEndWithTheirClient`, of whose ten cases nine failed before.

**The cost.** One system call after each command that has blocked.

# At an edge, commands behind a blocked one ran after their client had gone

Status: fixed.

Found by a test of [the same fix in the node](pipeline-behind-a-pop-outlives-its-client.md), by someone who did not write it.

**How it showed.** A worker pipelined `BLPOP idle 0` or `XREAD BLOCK 0`, and `LPOP jobs 10`, and hung up. Ten jobs that were pushed afterwards were taken for nobody.

**Cause.** A pop gave up when its client had gone, and the receiver then took the rest of its input. Behind a blocked read, the relay already had the writes, and sent them when the read ended.

**Fix.** When an untagged command that blocked is over, `endIfGone` looks for its client. If that has hung up, no more input is taken, and the relay refuses the writes behind the command.

**Test.** `edge.TestWritesBehindABlockedCommandEndWithTheirClient`, whose nine cases all failed before. It covers `AWAITKEYS` too, and has two mutants.

**Cost.** One system call after each command that blocks. A client that closes only its sending half counts as gone, even if its `XREAD BLOCK` is answered at once.

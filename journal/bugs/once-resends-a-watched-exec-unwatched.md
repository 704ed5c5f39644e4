# A watched EXEC that is resent under ONCE runs unwatched

Status: open.

Found by the review that listed the bugs of c38c3840, on real processes.

**How it showed.** A watched `ONCE t EXEC` got `UNKNOWN` at a node that was cut off. The client resent it from `MULTI`, with the same token, at another node. The watched balance had changed to 0, and the copy still set it to 90.

**Cause.** `guardRepeat` in `api/server/watch.go` knows only its own connection's tokens. So does the edge's `noteToken`.

**Test.** `server.TestAWatchedExecThatIsSentAgainElsewhereNeverRunsUnwatched` resends on another connection, and is expected to fail.

**What is left.** No server can mend this with these commands, since the first copy never left its node. The token would have to come with `WATCH`. [The manual](../../docs/commands.md#sending-a-watched-transaction-again) gives a safe way to resend.

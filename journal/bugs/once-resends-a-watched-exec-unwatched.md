# A watched EXEC that was resent under ONCE ran unwatched

Status: fixed.

Found by the review that listed the bugs of c38c3840, on real processes.

**How it showed.** A watched `ONCE t EXEC` got `UNKNOWN` at a node that was cut off. The client resent it from `MULTI`, with the same token, at another node. The watched balance had changed to 0, and the copy still set it to 90.

**Cause.** A node or an edge knew only the tokens of the same connection's last 16 watched transactions.

**Fix.** [The token says it](../lost-watches.md): that of a watched transaction must begin with `w:`, and such a token never runs unwatched.

**Test.** `cluster.TestAWatchedExecThatIsSentAgainElsewhereNeverRunsUnwatched` resends from another machine, at another node or edge.

**Attempts that failed.** The first two were built, and run on three real nodes. A client watches a key, its node crashes or its connection ends, and the key changes. Then a transaction on that key comes to another node, with `ONCE` and no `WATCH`.

| attempt | result |
|---|---|
| Reply null to an unwatched `ONCE token EXEC` whose token is new. | It stops the copy, and every ordinary `ONCE token EXEC` too. A new word for "this has no watch" would bring those back only for programs that are rewritten. |
| Stop an unwatched `EXEC` that names a changed key of a watch which the log still holds. | After a crash it stops the copy. It also stopped ordinary transactions with new tokens, 3 and 6 s later, and would until the watch expires, after over 2 minutes. If only the connection ended, the watch is released, and the copy runs. |
| Send the token with `WATCH`. | Not built. It helps only programs that are changed to do so, and those can already settle the token. To demand it would refuse every watched `ONCE token EXEC` that the manual allows. |

**Why no server can mend it for unchanged programs.** Take two runs in which a client's `WATCH` succeeds, its transaction is lost before any surviving node has it, and the key changes.
In one, the client resends `MULTI`, the steps and `ONCE t EXEC` elsewhere. In the other it gives up, and another client sends an ordinary transaction with the same steps, under a new token `t`.
The cluster has never seen `t` in either run, and all else that it has seen is the same. The manual promises that the second runs, so the first runs too.
To refuse it only once does not help: after `TRYAGAIN` or `UNKNOWN` both clients send the same again, and after any other reply the ordinary client's write has failed.

# An edge said that a resent watched transaction was discarded, though it ran

Status: fixed.

Found by a tester of the edge, on real processes.

**How it showed.** A user who may write only `game:` lost the reply to a watched transaction under a `w:` token, and sent it again from `MULTI`.
An edge replied `EXECABORT`, where a node gave the first reply. A program that believed the error paid twice.

**Cause.** An edge tells a node that a watch has failed by a `WATCH k` inside the transaction. The node checked the user's right to the key `k`, and its `NOPERM` spoiled the transaction.
Every suite of the edge ran as a user of all keys.

**Fix.** On an edge's line, a `WATCH` inside a transaction needs no rights (`isFailedWatchOfEdge`). It is always the edge's own, it always fails, and it watches nothing.
The fix is at the node, so it covers edges of 0.11 too. It costs nothing.

The other commands that an edge adds were read for the same mistake. `PING`, `CLIENT`, `INFO`, `DISCARD` and the steps that lack arguments name no key.
Waits, put-backs and the first stage of a blocking read name only their client's keys. `FORFEIT` needs a right to some key, so a user who has lost every right is disconnected instead.

**Rejected.** A tagged `WATCH` without keys would work at old nodes, but its reply comes out of turn, which the relay cannot count.

**Test.** `compat.TestAnEdgeAnswersAUserOfAFewPrefixesAsANodeDoes` compares 500 random pipelines of such a user at an edge and at a node.
`cluster.TestTheGoClientNeedsOnlyItsUsersFewPrefixes` covers the Go client, and the stock libraries' test with TLS now runs as such a user.

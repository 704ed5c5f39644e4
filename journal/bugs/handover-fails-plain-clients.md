# A handover fails commands of plain go-redis clients

Status: fixed.

**How it was closed.** A hand-back [closes no connection that lacks a name](../closing-a-connection.md), and refuses none that sends one command at a time. If such a connection has written, it [waits for `perch master home`](../naming-masters.md).
`server.TestAHandoverFailsNoCommandOfAPlainGoRedisThatNeverRetries` and `TestAHandoverFailsNoWriteOfAPlainGoRedisWithAnIdlePool` now pass, and write throughout the hand-back.
The exception is a library that also has [Sentinel clients without names](../closing-a-connection.md#clients-that-resend), whose writes could otherwise apply twice.
The rest of this page describes the code of 4277865, and the patches before it.

Found by the developers, with `TestAbuse`.

**How it showed.** In the row `every-subscriber` of `TestAbuse`, a node restarts, and the node that stood in for its region hands that back. The victim is a plain go-redis client, with TLS and no retries.
Four of its 343 watched transactions got `READONLY the node has ended this connection`. That is 98.8%, where the row demands 99%. Its other requests all but always succeeded.

**The cause.** This is a cost of [the farewell](clean-stop-repeats-pipeline.md#the-farewell), which keeps writes from applying twice. Once any user has called a sentinel port, a stand-in must treat as a Sentinel client's every connection
that names no region and was opened since 5 s before it stood in. Those that have written get a farewell. Over TLS go-redis does not notice that on an idle connection, and takes it as the reply to its next command.
That command has no effect. A client that retries loses nothing, unless it meets four such connections in a row, or is inside `Watch` or a transaction.
The fix for [late news](late-news-repeats-go-redis-writes.md) adds to this, also without TLS: it closes such a client's connections in place of running their held writes.
With its first version the row failed four runs of four: 32 of about 1,730 `SET`s ended with EOF, and so did 8 to 10 each of about 345 watched transactions and large writes. Such a write has had no effect, but its client cannot know that.
That fix also fails a client with the default retries, since each try may meet another connection that has only read so far. With real nodes and twelve such connections in the pool, three of four `INCR`s during a SIGTERM got `EOF`, with no effect.
With 5f1066c none did. A Sentinel client that is slow to hear the news retries on its pool in the same way, so no connection can be spared.

**Why we changed nothing.** The node cannot tell a plain client from a Sentinel client that gives no name, nor an idle connection from one whose pipeline is late. We considered sparing the users who have never called a sentinel port.
But a client may log in there as another user than at the client port, and its writes could then apply twice again. A refused command is the lesser harm.

**The tests.** `server.TestAHandoverFailsNoCommandOfAPlainGoRedisThatNeverRetries` and `TestAHandoverFailsNoWriteOfAPlainGoRedisWithAnIdlePool` are expected to fail.

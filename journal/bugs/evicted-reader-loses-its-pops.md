# A slow reader that an edge disconnected lost what its pops took

Status: fixed.

Found by [a test of slow readers](../runs/testing-slow-readers-and-successors.md), which has the figures.

**How it shows.** An edge ends the connection of a client that does not read. The elements of pops whose replies were still waiting reach nobody, and are not put back.
It takes a client that [no reprieve](../finishing-connections.md#slow-readers) helps: 64 others have one, or over 4 MiB cannot be shortened.

**Cause.** `edge.conn.sendElements` counted the elements as delivered when their reply entered the outbox. A node does so just before it writes, and lost none under the same load.

**Fix.** The outbox keeps a receipt for each such reply, and the elements are delivered when the socket has taken its last byte. The others are put back when the connection ends.
What the kernel has taken may have arrived, and is never put back, [even if it is only a part of a reply](half-sent-reply-is-put-back.md).
An edge that stops [waits for the pushes](../runs/testing-changed-tests-and-transport.md#found-and-mended).

**Tests.** `server.TestAPopWhoseReplyNeverLeavesItsEdgeIsPutBack`, and `outbox.TestAParcelIsDeliveredOnlyIfTheSocketTakesItsLastByte`, which fails the socket at each byte.

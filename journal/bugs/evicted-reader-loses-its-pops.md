# A slow reader that an edge disconnects loses what its pops took

Status: open.

Found by [a test of slow readers](../runs/testing-slow-readers-and-successors.md), which has the figures.

**How it shows.** An edge ends the connection of a client that does not read. The elements of pops whose replies were still waiting reach nobody, and are not put back.
It takes a client that [no reprieve](../finishing-connections.md#slow-readers) helps: 64 others have one, or over 4 MiB cannot be shortened.

**Cause.** `edge.conn.sendElements` counts the elements as delivered when their reply enters the outbox. A node does so just before it writes, and lost none under the same load.

**Test.** `server.TestAPopWhoseReplyNeverLeavesItsEdgeIsPutBack` is expected to fail.

**Why it is open.** No fix was built. The outbox would have to tell which replies never reached the socket, before the connection lets go of its Go client. A wrong answer there would deliver an element twice.

# One stalled client of an edge stopped the writes of all edges

Status: fixed.

Found by a test of the edge and the Go client by someone who did not write them.

**How it showed.** A client pipelined large reads and writes, and stopped reading. After 691,000 writes of another client, all edges' writes got `OOM`.

**Cause.** The edge stopped reading that client's line, so its writes kept their numbers. The login's floor stood still, and nodes kept every later reply.

**Fix.** The edge reads on while a client has unanswered writes, up to 64 MiB and half of `--buffers`. Beyond that the login's later writes get a new session within 250 ms. A session for each connection would not do: nodes keep a session's last replies for 160 s, so short connections would fill them as well.

**Test.** `edge.TestAClientThatDoesNotReadHoldsNoFloorDown` fails without the fix, with much memory and with little.

**Cost.** A stalled client may hold 64 MiB of the edge's buffers. Nodes still keep the last replies of an abandoned session for 160 s. [Clients that keep vanishing](vanishing-clients-fill-the-memory-for-replies.md) were mended later.

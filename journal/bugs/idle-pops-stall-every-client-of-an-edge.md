# Idle blocked pops stalled the other clients of an edge

Status: fixed.

Found by a test of the edge by someone who did not write that code.

**How it showed.** Beside 5,000 idle `BLPOP`s, a `GET` took up to 2.8 s at an edge, and 4.5 s in the Go client.

**The cause.** All waits went on the connection that carries the reads. A node charges 8 KiB for each, and stops reading at 16 MiB.

**The fix.** The Go client, which the edge uses, sends `AWAITKEYS` and `XREAD BLOCK` on connections of their own, with at most 1,024 on each.

**The test.** `client.TestWaitsDelayNoRead`.

**The cost.** One more connection to a node for each 1,024 waits there. It stays until the client closes.

# A wide tracked read hung at an edge, which dialled the nodes without end

Status: fixed.

Found by a test of the edge and the Go client by someone who did not write them.

**How it showed.** A tracking client read 120,000 keys in one transaction. It had no reply in 15 s, while the nodes took hundreds of connections.

**Cause.** All keys went in one request, which was too large for a node. The feed repeated it on each new line.

**Fix.** Keys go 512 at a time, and every request of a feed has a deadline.

**Test.** `edge.TestAWideReadIsTrackedInParts` fails without the fix.

**Cost.** One round trip within the region for each 512 keys.

# The Go client could not finish a long SCAN in a region of two nodes

Status: fixed.

Found by the review that listed the bugs of 580e070.

**How it showed.** With 50,000 keys, every scan failed within 32 steps with `ERR invalid cursor`.

**Cause.** A cursor works only at the node that gave it. The client moved to the region's next node after every 32 commands, after a refusal, and when it hedged.

**Fix.** The client remembers which connection gave each of its last 4,096 cursors (`client/cursors.go`). A step goes there, is retried there, and is not hedged.
A first step goes anywhere. If the connection is down, another node answers that the scan must start again.

**Test.** `client.TestAScanStaysAtTheNodeThatGaveItsCursor` interleaves three scans, and has one refused and its node frozen.

**Cost.** A step waits for a frozen node, up to the client's `Timeout`. A scan allocates a little for each step.

**Not chosen.** A sketch sent every scan to the region's first healthy node. Which node that is changes as connections come up, so it lost the first scan of a new client.

**Second reading.** Cursors are random, so two nodes do not give the same one, and both answers to a hedged first step are noted. We found no fault. The case that first showed the bug stays quiet.

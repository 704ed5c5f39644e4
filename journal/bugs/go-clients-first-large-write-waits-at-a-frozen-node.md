# The Go client's first large write to a node waited 2.5 s if that node had frozen

Status: fixed.

Found by a test of the Go client by someone who did not write it. [An earlier fix](go-client-writes-delay-its-reads.md) caused it.

**How it showed.** A write of 1 MiB to a node that had just frozen took 2.45 to 3.07 s, and a small one 0.35 s.

**Cause.** Such a write, like the first blocking read, waits for a connection of its own. That could send no `PING` before its handshake, and the main connection had nothing in flight, so nobody found the node silent.

**Fix.** The main connection probes its node for as long as another is dialling it.

**Test.** `client.TestANodeIsProbedWhileAWriteWaitsForANewConnectionToIt` failed before.

**Cost.** A few `PING`s for each such connection.

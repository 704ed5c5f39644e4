# A Go client's writes delayed its reads

Status: fixed.

Found by a test of the edge and the Go client by someone who did not write them.

**How it showed.** 250 goroutines each wrote 100 KiB. Local reads of the same client took up to 840 ms.

**Cause.** Reads and writes shared a socket, which a node stops reading at 16 MiB of pending writes.

**Fix.** At most 1 MiB of writes is in flight beside the reads. The rest goes on a second connection to that node, which is opened on first need. An edge's lone commands get the same.

**Test.** `client.TestLargeWritesDelayNoRead` fails without the fix.

**Cost.** One more connection to each node, for a client that has written that much at once.

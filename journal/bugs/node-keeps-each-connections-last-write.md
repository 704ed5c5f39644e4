# A node kept each connection's last write in memory

Status: fixed.

Found by a test of the node's limits by someone who did not write them.

**How it showed.** 1,200 idle connections had each once set a key to 1 MB. A node with `--memory 512MiB` held 1,281 MiB.

**The cause.** The finisher slept with its last list of finished commands, whose memory had been refunded. Three more references of the kind were found by looking: the batch kept the steps of the last `EXEC`, the connection's reader kept the last read that had waited, and the list of parked writes kept those that had left it.

**The fix.** `mailbox.collect` forgets each command as it hands it out. A batch with a large transaction is dropped like one with a wide command. `discard` resets the reader after a large read.

**The test.** `server.TestAnIdleConnectionKeepsNothingOfItsCommands` measures what the end of an idle connection frees, after 16 kinds of large command. Twelve of them failed before.

**The cost.** A new reader after each read or transaction of over 16 KiB.

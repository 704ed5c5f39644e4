# One user's open watches made its new connections stop all writes

Status: fixed, at every feature level.

Found by a tester of the guards between users, on real processes.

**How it showed.** One user watched 57,000 keys. Then 3,000 new connections of its each sent one small transaction, and another user's writes stood still for over 10 s.

**Cause.** Each first `EXEC` looked up the deadline of every watched key of its label, on every node's applier, and on the disk if the key was cold. That took 5 ms. It was billed afterwards, but was in no estimate, so origins let thousands into the log at once.

**Fix.** A `WATCH` notes its keys' deadlines while it has them loaded, as it did for spread keys, and a start notes them again. So the search reads no key, and neither does a watched `EXEC`. The machine also counts each label's lists and keys, and the origin adds the search to its estimate. Such transactions then wait at their node, behind only their own user's.

**The same mistake elsewhere.** Once a user's account was half full, each hang-up walked all lists of its label, uncharged. Lost lists now have a queue of their own, which that step empties.

**Test.** `kv.TestAFirstExecsSearchIsInItsEstimateAndReadsNoKey`, at levels 4 and 5.

**Cost.** Eight bytes of memory for each watched key, if any key of its `WATCH` has a TTL. The charge of level 4 is frozen at a lookup for each key, so there the first transactions of a user with that many watches are held back ten times more than they need be.

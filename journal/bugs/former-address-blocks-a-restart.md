# A voter that moves back to a former address is never reached

Status: fixed.

**The fix.** [A removed name never returns](../removed-names.md), so a name has one machine, and nodes dial whatever address the file gives it. Former addresses are gone. The rest of this page is from before.

Found by a tester of the operator's tools, on real processes.

**How it showed.** A voter was removed, and added again elsewhere. Later the majority stopped, and that voter's folder was started at its first address, with the right cluster file on every node.
All three voters ran with their data, and nothing served. With one voter gone, `perch recover` failed too. Nothing was lost.

**Cause.** It is the price of [the fix for an old file](old-address-stops-majority.md). A node ignores an address in its file that the log has dropped, and only a majority can give the log another.

**What was tried.** In e48fb2c a node dialled the file's address again if a caller under that name said that it listened there. That ended this case, and **lost acknowledged writes**, so we undid it.
A second tester brought back the machines of two removed voters, beside a member with an old file. They looked just like members that had moved back, so the three restarted the cluster by themselves and served an old value.
`transport.TestALeftoverAtAFormerAddressIsNotDialled` now guards against that. The attempt also did nothing for two voters that both move back, since each waited for the other to call.

A safe fix would have to tell the two apart by their disks, and so change who counts in a restart. We have not tried that.

**The way on** is to give that voter a peer address that its name never had, such as another port. The guide and the nodes' logs now say so, and the tester's runs then got back every write.

**The test** is `node.TestAVoterThatMovesBackToAFormerAddressIsReached`, which is expected to fail.

# A region whose only node was removed lost its Sentinel service

Status: fixed.

Found by the review that listed the bugs of 580e070.

**How it showed.** After `perch member remove` of a region's only node, that region's Sentinel clients could open no connection. go-redis's error wrapped
`redis.Nil`, so an application that tested for an absent key was told that `ban:42` did not exist.

**Cause.** Services were made only for the regions of present members. For any other name, `GET-MASTER-ADDR-BY-NAME` replied null, as Redis does.

**Fix.** The replica's ledger lists the regions that have lost their last member, and checkpoints carry the list. So it reaches nodes that restart, and nodes that are added later.
Each such region keeps its service. A name that the cluster never had gets `ERR No such master`, to every question.

**Tests.** `compat.TestStockClientsOfARegionWhoseOnlyNodeIsRemoved` removes a running node under all five stock clients, then restarts every other node and starts new clients.
`replica.TestCheckpointsRememberTheRegionsThatHadAMember` holds the list. One line of `sentinel.TestQuestions` demanded the null, and now demands the error.
`TestSentinelsListANodeThatTheirFilesLack` ended by demanding that the region be gone. It now demands that the removed node be gone, and that another stand in.

**Cost.** A checkpoint has one more field, with at most 64 names. A node that restarts does not know its distance to a region without a node, so the stand-in may be further away than it need be.
A region that was lost before this release, or before a backup was restored, is an unknown name: its clients get the error until a node is added there.

**Not chosen.** Serving every unknown name from the asked node's own region would need no state. But it would hide a mistyped region, and publish no events for it.

**Second reading.** We read how the list reaches a checkpoint and a sentinel, and found no fault. The two changed tests had demanded the bug itself, and now demand more. The case that first showed the bug stays quiet.

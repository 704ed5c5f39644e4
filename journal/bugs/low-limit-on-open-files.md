# Idle connections could stop a node with a low limit on open files

Status: fixed.

Found by the developers, in a case that the review of 580e070 had left untried.

**How it showed.** We filled the client, peer and admin ports of three nodes with idle connections, and wrote 300 values of 500 kB. With limits of 64, 128, 256 and 512 open files, at least one node
exited, because its store could not open a file. With 256, two did, and writes stopped. With 1,024, none did.

**Cause.** The ports took 39/64 of the limit, however low it was. But the listeners, the links to peers and the least that Pebble keeps open do not shrink with it.

**Fix.** The ports share what is left after 256 files. A node does not start with a limit below 512, and says how to raise it. With 512, the same attack then stopped no node in three runs.

**Tests.** `node.TestALowLimitLeavesTheStoreItsFiles` and `TestANodeRefusesTooLowALimitOnOpenFiles`.

**Cost.** A node whose connections are bounded by this limit takes about 128 fewer: 384 in place of 512, with a limit of 1,024. The reserve does not grow with the number of peers, and we tried only three nodes.

**Second reading.** We found no fault by reading. With the lowest limit every port still has places, and the fewest are the operators' four. We did not repeat the attack, or try more nodes.

**Peers that are cut off.** A later reading found that the reserve did not cover dialling. Each of a peer's three lanes starts an attempt every 0.1 s, and where packets are dropped each attempt hangs for 3 s.
That is 90 descriptors for each such peer. With a limit of 1,024 and twelve members that dropped our packets, three nodes each had over 1,000 files open, with one client. The node that we wrote to took no write, and its store failed.

Attempts that overlap an earlier one of their lane now share a sixteenth of the limit. The same nodes then had 130 files open, and took 200 writes of 200. The test is `transport.TestPeersThatAreCutOffTakeFewDescriptors`.
Once that share is used up, a lane may notice a healed link up to 2 s later. With a limit of 65,536 that takes 47 peers that are cut off, with 4,096 three, and with 1,024 one. Each peer still needs six descriptors.

**A compaction that falls behind.** With the cores oversubscribed, `store.TestTheLogsCompactionsFitInALowLimitOnOpenFiles` once saw 264 of the log's files open, where it allows 204. The threshold only starts a compaction, and the pile went on growing while that waited.
With the compaction held, the next one opened 728. Under a low limit the log's writes now wait once the pile is 2.5 times as high as when a compaction starts. The test is `TestTheLogsCompactionsFitEvenIfTheyFallBehind`.

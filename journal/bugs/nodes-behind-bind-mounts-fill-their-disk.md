# Nodes behind separate bind mounts fill their disk, and exit

Status: open.

It is what remains of [nodes that share one headroom](nodes-on-one-disk-share-one-headroom.md). It follows from that page's runs, in which nodes that did not count each other exited. It was not run with bind mounts.

**How it shows.** Several nodes, as in containers, have their folders on one small file system. Under a bulk load they use up its free space before they refuse writes, and exit. Nothing is lost.

**Cause.** Nodes count each other by locks on the folder at which the file system is mounted. A bind mount gives each node a folder of its own for that, so each takes the whole headroom for its own.

**Test.** `store.TestStoresThatCannotSeeEachOtherLeaveRoomForAllTheirBuffers` is expected to fail.

**Why it is open.** No fix was built. Such nodes have no file in common. They could tell each other which file system they use, but that is a new message, and misses the nodes of other clusters.
To keep room for unseen neighbours would have every node on a small disk refuse writes much sooner.

# Idle connections could stop a node with a low limit on open files

Status: fixed.

**How it showed.** We filled the client, peer and admin ports of three nodes with idle connections, and wrote 300 values of 500 kB. With limits of 64, 128, 256 and 512 open files, at least one node
exited, because its store could not open a file. With 256, two did, and writes stopped. With 1,024, none did.

**Cause.** The ports took 39/64 of the limit, however low it was. But the listeners, the links to peers and the least that Pebble keeps open do not shrink with it.

**Fix.** The ports share what is left after 256 files. A node does not start with a limit below 512, and says how to raise it. With 512, the same attack then stopped no node in three runs.

**Tests.** `node.TestALowLimitLeavesTheStoreItsFiles` and `TestANodeRefusesTooLowALimitOnOpenFiles`.

**Cost.** A node whose connections are bounded by this limit takes about 128 fewer: 384 in place of 512, with a limit of 1,024. The reserve does not grow with the number of peers, and we tried only three nodes.

**Second reading.** We found no fault by reading. With the lowest limit every port still has places, and the fewest are the operators' four. We did not repeat the attack, or try more nodes.

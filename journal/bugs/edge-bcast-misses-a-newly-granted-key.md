# While a new right was reloaded, broadcast tracking at an edge lost invalidations

Status: fixed.

Found by a test of the edge by someone who did not write it.

**How it showed.** A user was granted a prefix, and the nodes reloaded one by one. Clients with `CLIENT TRACKING ON BCAST` read such keys, and never heard that they had changed.

**Cause.** The read went to a node that had reloaded. The feed was at one that had not, and so left those keys out.

**Fix.** When a user gains a right to read, a node closes the feeds of that user's edges. An edge then invalidates all keys, and resumes. Its client stays connected.

**Test.** `server.TestANewRightEndsOnlyTheFeedsOfEdges` failed before.

**Cost.** Those clients lose their caches at such a reload. Until the feed's own node has reloaded, the invalidation is late.

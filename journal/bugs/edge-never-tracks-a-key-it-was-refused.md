# The edge did not track a key that had been refused before

Status: fixed.

Found by a test of the edge and the Go client by someone who did not write them.

**How it showed.** A tracking client got `NOPERM`, was given the right, and read the key again. No invalidation followed a later write.

**Cause.** A node skipped a forbidden key, and still acknowledged the request. The edge took the key for tracked.

**Fix.** The node invalidates such a key at once. That also covers a read that another node allows during a rolling reload.

**Test.** `notify.TestAnEdgeHearsOfAKeyThatIsNotTracked` fails without the fix.

**Cost.** A client of an edge may get an invalidation for a key that it was refused.

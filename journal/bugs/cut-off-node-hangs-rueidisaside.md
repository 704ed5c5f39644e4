# A node that is cut off sends the push that deadlocks rueidisaside

Status: fixed. It was what [an earlier fix](rueidisaside-hangs-when-a-node-restarts.md) left.

Found by the author of that fix, from its design.

**How it shows.** A node has no lease, and no barrier passes within 1 s. Its tracking clients get a null invalidation, which Redis sends only at a flush. rueidisaside then awaits a reply in the connection's own reader, and its calls hang.

**Cause.** The node cannot tell which keys have changed, so `vigil.keep` invalidates all of them with one push. That push also comes after a snapshot, under `BCAST`, and beyond an edge's bounds on remembered keys.

**Fix.** The hub invalidates each client's tracked keys by name, when its node is cut off and after a snapshot.
The null push remains for a flush, for `BCAST`, and for a client whose names come to over 8 MiB, about 70,000 keys, or do not fit in the node's queues. Without it that client's cache would be stale.

**Test.** `server.TestANodeThatIsCutOffInvalidatesKeysByName` failed before. It shows the push, and does not run the library. Three tests that expected the null push now expect the key's name.

**Cost.** One push for each tracked key.

# A node that is cut off sends the push that deadlocks rueidisaside

Status: open. It is what [an earlier fix](rueidisaside-hangs-when-a-node-restarts.md) left.

Found by the author of that fix, from its design.

**How it shows.** A node has no lease, and no barrier passes within 1 s. Its tracking clients get a null invalidation, which Redis sends only at a flush. rueidisaside then awaits a reply in the connection's own reader, and its calls hang.

**Cause.** The node cannot tell which keys have changed, so `vigil.keep` invalidates all of them with one push. That push also comes after a snapshot, under `BCAST`, and beyond an edge's bounds on remembered keys.

**What to try.** Invalidate each client's tracked keys by name, as the edge does when it changes node.

**Test.** `server.TestANodeThatIsCutOffInvalidatesKeysByName` is expected to fail. It shows the push, and does not run the library.

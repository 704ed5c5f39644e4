# A huge collection that is renamed into a prefix has no members in the feed

Status: open.

**How it shows.** A collection of over 6 to 10 MiB is renamed from outside a prefix into it, as `perch import` does with one that is too large for a write. The prefix's entry has the effect `RELOAD key`, and no members. So has one of two such collections that are swapped within a prefix. The follower is told, and never holds a wrong value, but must take a new export.

**Cause.** A `RENAME` moves only a summary, and its pages change afterwards. So the members must be copied into the entry while it runs, and every node's applier waits for that. A collection may have billions.

**What was considered.** The stream has the source key's earlier entries, so a reader could work the members out from those, unless they are trimmed. But it would have to net them in memory, and one entry's reply cannot pass 32 MiB at an edge. That needs entries in parts, with ids such as `81233-1`. It was not built.

**Test.** `kv.TestAHugeCollectionThatIsRenamedIntoAPrefixHasItsMembers` is expected to fail.

# One user's underestimated commands hold up all writes for seconds

Status: open.

Found by [a test of collections](../runs/testing-collections-and-memory.md), on `perch dev`.

**How it shows.** A user renames a list of 140,000 empty elements through one node. Within that round trip, it sends a hundred `LREM key 0 ""` for the new key through another.
Each is too much work, and so removes nothing. Another connection's `SET` waited for over 6 s, and got `UNKNOWN`, with five nodes on four busy cores.

**Cause.** The origin finds no key, so its estimates are next to nothing. The log's account then lets the user pass its allowances by 750 ms of nominal work, which is 25 of the costliest commands.
Those took 100 ms each here, three times their price, as each removal walks a leaf of thousands of elements. The origins' spare allowances add about five more.

**Test.** `kv.TestOneUsersUnderestimatedCommandsDelayOthersLittle` is expected to fail.

**Why it is open.** The account and the prices decide results, so a change needs a feature level. A command that is stopped could spend the whole account, so that those behind it are estimated again.

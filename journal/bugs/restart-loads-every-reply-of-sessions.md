# A node that restarted with less memory loaded every kept reply of sessions

Status: fixed.

Suspected in a review of c38c3840, and then shown on real processes.

**How it showed.** A session held its floor under 70 kept replies of 1 MiB, at `--memory 12GiB`. Restarted with 128 MiB, the node took 177. It now takes 78.

**Cause.** [Tokens could stay on the disk](restart-loads-every-token.md), but the replies of sessions could not.

**Fix.** Once the sessions have a quarter of the memory for tokens, a start loads a stub of 12 bytes in place of each reply (`dedup/stubs.go`). It names the saved record, and keeps the reply's size for refunds. So no result or charge differs between nodes.

**Test.** `kv.TestARestartWithLessMemoryLeavesASessionsRepliesOnDisk`, with two mutants.

**Cost.** A repeat of such a write reads the disk.

**What is left.** Each kept write still takes some tens of bytes. Replies that the node meets in the log, as it catches up, stay whole in memory.

# A node that restarts with less memory still loads every token

Status: open.

**How it showed.** A node with `--memory 12GiB` kept 130 replies of 1 MiB under `ONCE` tokens. Restarted at once with `--memory 128MiB`, it took 198 MiB. Without the tokens it stayed within its bound.

**The cause.** Every node must know every live token, or a repeated write would apply twice there. Tokens are looked up only in memory. A lower limit holds for new tokens, and the old ones stay for about 160 s.

**The test.** `node.TestARestartWithLessMemoryStaysWithinIt` is expected to fail.

**No fix was tried.** Tokens would have to be read from the disk. Meanwhile, lower `--memory` first, and the machine's or container's memory a few minutes later.

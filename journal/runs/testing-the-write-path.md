# Testing the write path

An independent test of batches, gathered saves, tickets, sessions and the upgrade, on real processes.
The commit was eb26f9a, and b795353 for the first row. Three voters ran on loopback, on a busy machine. Each case ran once.

Clients sent pipelines of strings, counters, hashes, deletions, lifetimes, transactions, scripts and values up to 100 KB:
under `CLIENT STRICT`, in sessions, or with tokens. A model checked each reply. After a failure, `ONCE` clients sent answered writes again too.
Others read hot keys of changing size, and raced under `WATCH`. At the end the keys were read back at every node, and the last 8,000 entries of the stream compared.

| faults | commands answered | wrong |
|---|---|---|
| SIGKILL of all, of the leader, and of all three times in a row, with `KEYS` checked | 4,759,025 | 0 |
| `perch recover` after a crash; a backup from crashed folders, restored | 1,342,681 | 0 |
| kills, a pause and a clean stop, with half the clients at an edge | 3,376,374 | 0 |
| a node away for 10 s, and snapshots; a backup, restored | 18,245,420 | 0 |
| an upgrade from 4277865, crashed under a light load | 31,270 | 0 |
| the same, stopped cleanly | 81,314 | 0 |

After each upgrade the old hashes were unchanged, and `result` began at the same position on every node.
On one node, a `FLUSHALL` between two bursts survived a crash and its redo. Ten busy users of scripts met `TRYAGAIN`, and never the log's budget.

## What broke

**A node that returns under full load takes snapshot after snapshot.** `--log-retention` was 16 MiB, to force the first.
At 210,000 writes a second, it took three and needed 72 s to answer a write. With data beyond `--memory 800MiB` it also took three,
and still answered `UNKNOWN` after 90 s, where that run ended unchecked. The clients took all the CPU that they could get.
We had not found the cause, nor tried the default retention or an earlier release.

**`RESERVE` does not allow for a redo.** It holds 144 MiB at most, and a start may write two sets of 256 MiB.
Redoing about 180 MB on a disk that another program had filled still worked.

Both have since been [mended](../sorted-files.md).

## Not tried

Power cuts, distance between nodes, several users, a redo or loaders on data well beyond memory, tokens and sessions past their 160 s,
and a `WATCH` held across the upgrade.

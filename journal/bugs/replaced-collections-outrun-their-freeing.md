# Collections that are replaced quickly outrun their freeing

Status: fixed.

Found by a tester of the store.

**How it shows.** `COPY … REPLACE` replaced over 8,000 collections a second. After a minute, 101 keys of 4.2 KB took over 2,200 MiB of disk.

**Cause.** `orphanSearch.suspects` in `data/kv` took 2,048 orphans in each round of 250 ms. `MoreChores` went on only with expiry. A plain `SET` leaves no suspect, and the patrol that finds its orphans took only 512 in a round.

**Fix.** Both searches now go on between rounds, in steps of 15 ms: the suspects while there are more, and the patrol while a quarter of what it sees are orphans. A step leaves out the suspects whose chores are on their way.
That allows 136,000 and 34,000 collections a second, which is more than an applier can make. There is no brake of its own. Chores come before clients in [the pace](../pacing-by-debt.md), so writers get the time that freeing leaves.

**Measured.** Five nodes on seven cores replaced 11,400 collections a second for 42 s, with the log and the stream bounded, once each. A node's folder levelled at 2.0 GB, where it had reached 3.4. Much of both is Pebble's garbage.

**What is left.** Between rounds the leader spares a holder that lags alone, and needs the time of day. For as long as either lasts, freeing has its old rate, and no writer is slowed for it.

**Tests.** `kv.TestFreeingKeepsUpWithCollectionsThatAreReplaced`, with a mutant for each search, and `TestFreeingRepeatsNoChoreThatIsOnItsWay`.

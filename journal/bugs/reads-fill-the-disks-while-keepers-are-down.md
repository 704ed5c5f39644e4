# While keepers are down, reads use up the voters' disks

Status: open.

Found by a tester of shares.

**How it shows.** Two keepers were down until writes got `OOM`. Reads that take a slot then used the last 70 MiB, and the voters exited with "no space left on device". The cluster came back once keepers and voters were started.

**Cause.** `Command.needsRoom` in `data/kv` admits logged reads at any level, since the log is cut short on a full disk. With shares, R37 forbids that cut.

**Test.** `sim.TestReadsTakeNoSlotsThatFullDisksMustKeep` is expected to fail. It shows that the reads are logged, and not the exit that follows.

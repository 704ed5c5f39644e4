# Runs

Each page records one set of runs, on the code of its day. [The journal](../README.md) has the decisions that came of them.

## Speed and scale

| page | what was measured |
|---|---|
| [Figures for 0.11](figures-0.11.md) | Latency, faults and costs, in turn with 0.10, etcd and Valkey. |
| [Figures for the release](release-figures.md) | Latency beside 4277865, and 275,000 writes a second. |
| [The proof load, on 0.11](proof-load-0.11.md) | Thirty servers with shares, for 15 minutes and through faults. |
| [What shares cost under the proof load](shares-costs.md) | Why in-order reads wait, what a restart loaded in vain, and the floor of bytes to the disk. |
| [The proof load](proof-load.md) | 100 million keys beyond memory, on separate machines. |
| [Where the time goes](where-the-time-goes.md) | Each phase of a write on 30 machines, beside its limit, and who was last. |
| [Full load](full-load-0.12.md) | The same table before and after the work on overloads, and what stands in the way. |
| [Lapses beyond memory](lapses-beyond-memory.md) | Why leases lapsed in those runs. |
| [Writes on separate machines](writes-on-separate-machines.md) | 275,000 a second, with all keys in memory. |
| [Ten times the data](ten-times-the-data.md) | How costs grow, and the arithmetic for 3.2 TB. |
| [Full load](full-load.md) | 200 million keys and 2 million reads a second, on 15 machines. |
| [Many nodes](many-nodes.md) | From 5 to 30. |
| [Runs on `rough`](runs-on-rough.md) | Jitter and loss, beside 4277865. |
| [Lossy and narrow links](transport-runs.md) | The datagram transport. |
| [Reads for stock clients](reads-runs.md) | Each kind of client, with tight and loose clocks. |
| [Faults on real processes](fault-runs.md) | How long each fault stalls writes. |
| [The cost of the fixes](cost-of-the-fixes.md) | Speed before and after them. |
| [What the fixes to c38c3840 cost](cost-of-the-fixes-to-c38c3840.md) | Reads, writes and takeovers, in turn with that release. |
| [The baseline](baseline.md) | The first figures, beside etcd and Redis. |
| [Earlier figures](earlier-figures.md) | Results of earlier code. |
| [Loose ends](loose-ends.md) | Faults that reviews and fault runs had left suspected. |
| [Earlier releases' data](earlier-releases-data-and-the-imports-assumptions.md) | That their folders and backups open whole; and what the import assumes of its source. |

## Tests by others than the authors

- [A second review of the connection code](connection-review.md)
- [Failed recoveries on an old disk, on real processes](failed-recoveries-on-real-processes.md)
- [A first reading of the manual](first-reading.md)
- [First use](first-use.md)
- [A second review of the operator's commands](operator-review.md)
- [A review of reads, clocks and Sentinel](reads-review.md)
- [A second reading of the tests that batches and paths changed](second-reading-of-batches-and-paths.md)
- [What the testers tried](testers.md)
- [Testing 918943ab, and the fixes that followed](testing-918943ab.md)
- [Testing 3df6f933, and the fixes that followed](testing-3df6f933.md)
- [Tests that were eased after c49dba51](testing-eased-tests-of-c49dba51.md)
- [Testing c49dba51, and the fixes that followed](testing-c49dba51.md)
- [Testing the fixes to c38c3840](testing-the-fixes-to-c38c3840.md)
- [Three tests of c38c3840](testing-c38c3840.md)
- [Testing with applications' libraries](testing-applications.md)
- [Trying to get a stale read from a cache](testing-caches.md)
- [A second reading of changed and new tests](testing-changed-tests-2.md)
- [A third reading of changed and new tests](testing-changed-tests-3.md)
- [A fourth reading of changed and new tests](testing-changed-tests-4.md)
- [A second reading of the tests changed since 918943ab](testing-changed-tests-5.md)
- [A second reading of the tests that moved to simulated time, and of the moved mutants](testing-moved-tests.md)
- [Testing large collections, prefixes of the log, and operations](testing-collections-and-operations.md)
- [Testing the applier, the catalog, sorted files and notices](testing-core.md)
- [Testing the guide, upgrades and scheduled backups](testing-install-upgrade-restore.md)
- [The last review: code and changed tests since 6106633](testing-last-review.md)
- [Testing the naming of masters, and the edge](testing-masters-and-the-edge.md)
- [Testing the edge's buffers, Unix sockets and dead sockets](testing-the-edge-2.md)
- [A short test of datagrams, detours and stop times](testing-network.md)
- [Testing notifications](testing-notifications.md)
- [Testing old disks, disputes and proofs against clocks](testing-old-disks-and-clocks.md)
- [Testing forced recovery](testing-recovery.md)
- [Testing scripts, and four mends, on real processes](testing-scripts.md)
- [A review of the last fixes](testing-the-last-fixes.md)
- [Ten minutes on full disks](ten-minutes-on-full-disks.md)
- [Upgrading to feature level 3 under load](upgrading-to-level-3.md)
- [Testing the deadline of pipelines, slow readers and an edge's successor](testing-pipeline-deadlines.md)
- [Testing the witnesses and the proofs](testing-witnesses-and-proofs.md)
- [Testing the write path](testing-the-write-path.md)
- [Testing the applier's shortcuts](testing-the-applier.md)
- [Testing the deadline of pipelines, and the shorter CI](testing-deadlines-and-the-ci.md)
- [Testing putting back, and lost watches](testing-pops-and-watches.md)
- [Testing closed time](testing-closed-time.md)
- [Testing closed time at its seams](testing-closed-time-at-its-seams.md)
- [Testing slow readers and successors](testing-slow-readers-and-successors.md)
- [Testing shares](testing-shares.md)
- [Testing voters with shares](testing-voter-shares.md)
- [Shares with no whole node: latency and growth](shares-growth.md)
- [Testing the feed, exports and restores to a time](testing-feed-and-export.md)
- [The clauses that nobody had tried](the-untried-clauses.md)
- [The demonstrations of earlier bugs, and a second reading](testing-demonstrations-19.md)
- [Testing compression, shared syncs and the drain, and reading the changed tests](testing-changed-tests-and-transport.md)
- [The demonstrations once more, expiry at its limits, and the last changed tests](testing-the-last-points.md)
- [Testing the log on disk, and the tests that were changed](testing-the-log-on-disk.md)
- [Testing overloads, idle paths and the keepers' pace](testing-the-pace.md)
- [A second reading of the changed tests and the shorter manual](second-reading-of-0.11.md)
- [Testing the edge's workers, the undo, and four failures of stock clients](testing-the-edges-workers.md)
- [Tracing requests without a reply, and a repeated write](tracing-late-and-repeated-requests.md)
- [Testing collections, large values, gathered saves and the table's loan](testing-collections-and-memory.md)
- [Testing reused memory, and a sole voter's copies](testing-reused-memory.md)
- [The first repairs of 0.12](first-repairs-of-0.12.md)

## Checks from outside

Each recorded what clients sent and got back while nodes failed under load, and checked that against [the promises](../promises.md). The latest comes first:
[22](outside-check-22.md), [21](outside-check-21.md), [20](outside-check-20.md), [19](outside-check-19.md), [18](outside-check-18.md), [17](outside-check-17.md), [16](outside-check-16.md), [15](outside-check-15.md), [14](outside-check-14.md), [13](outside-check-13.md), [12](outside-check-12.md), [11](outside-check-11.md), [10](outside-check-10.md), [9](outside-check-9.md), [8](outside-check-8.md), [7](outside-check-7.md), [6](outside-check-6.md), [5](outside-check-5.md), [4](outside-check-4.md), [2](outside-check-2.md), [1](outside-check.md).

# The journal

One file for each key decision: what the problem was, what we tried, the numbers, and what we got wrong.

| | |
|---|---|
| **Measurements** | [the baseline](runs/baseline.md) · [full load](runs/full-load.md) · [reads for stock clients](runs/reads-runs.md) · [faults on real processes](runs/fault-runs.md) · [loose ends](runs/loose-ends.md) · [writes on separate machines](runs/writes-on-separate-machines.md) · [ten times the data](runs/ten-times-the-data.md) · [one sick node](one-sick-node.md) · [naps and write p99](naps-and-write-p99.md) · [figures of earlier code](runs/earlier-figures.md) |
| **The protocol** | [commands run at release](run-at-release.md) · [and in log order](log-order.md) · [batches](batches.md) · [marks and tickets](marks-and-tickets.md) · [retries that outlive their tokens](once.md) · [sessions](sessions.md) · [founding](founding.md) · [restarts](restarts.md) · [recovery by seal, stage and commit](recovery-by-seal-and-commit.md), and [the design that it replaced](forced-recovery.md) · [removed names](removed-names.md) · [signatures](signatures.md) · [disputes](disputes.md) · [a second review of the operator's commands](runs/operator-review.md) · [recoveries that strand good disks](stranded-voters.md) · [takeover](takeover.md) · [paths and leadership](paths.md), and [their thresholds](thresholds.md) · [lease length](lease-length.md) · [judging peers](judging-peers.md) · [trusting a clock](clock-trust.md) · [proofs against a clock](clock-proofs.md) · [the time daemon](time-daemon.md) · [sub-leases](sub-leases.md) · [notices](notices.md) · [rolling upgrades](rolling-upgrades.md) · [takeovers in an overload](takeovers-in-an-overload.md) |
| **Reads and writes** | [order on a connection](connection-order.md) · [a review of that code](runs/connection-review.md) · [the planner](planner.md) · [hot keys](hot-keys.md) · [a review of reads, clocks and Sentinel](runs/reads-review.md) · [stop times for every write](stop-times.md), and [from the lateness of releases](stop-times-from-releases.md) · [the write path](write-path.md), and [its costs with batches](write-costs.md) · [overload](overload.md) · [waiting for room](waiting-for-room.md) · [the account of work](work-account.md) · [many nodes](runs/many-nodes.md) · [gathering reports](gathering.md) · [TCP between regions](tcp.md) · [the datagram transport](transport.md), [its runs](runs/transport-runs.md), [its wiring](transport-wiring.md) and [its share of a link](transport-fairness.md) · [parcels](parcels.md) · [runs on `rough`](runs/runs-on-rough.md) · [a short test of all that](runs/testing-network.md) |
| **The node** | [the table](table.md) · [the store](store.md) · [gathered saves](gathered-saves.md) · [the stream's records](stream-records.md) · [tokens](tokens.md) · [what a read costs](read-cost.md), [also beside writes](reads-beside-writes.md) · [the node's client port](client-edge.md) · [clocks, sockets and disks](running-a-node.md) · [the layout of the packages](layout.md) · [the applier](applier.md) · [reads that miss memory](cold-reads.md) · [the hot set](hot-set.md) · [compactions](compactions.md) · [snapshots as sorted files](sorted-files.md) |
| **For users** | [commands](commands.md) · [watches, and hashes that stand for keys](watches.md) · [import](import.md) · [security](security.md) · [strangers and greedy users](strangers.md) · [backup](backup.md) · [Lua](scripts.md) · [scripts in the log](scripts-in-the-log.md) · [notifications](notifications.md) · [`perch edge`](edge.md) · [naming masters](naming-masters.md), and [Sentinel before that](sentinel.md) · [closing a connection](closing-a-connection.md) · [hedging in the Go client](client-hedging.md) · [the cache](cache.md) · [a key's node](key-routing.md) · [large collections](large-collections.md) · [following a prefix](change-feed.md) · [reloading](live-changes.md) · [diagnosis](diagnosis.md) · [packages](packages.md) · [moving in from Redis](moving-in.md) |
| **Details behind the manual** | [clients](details/clients.md) · [commands](details/commands.md) · [guarantees](details/guarantees.md) · [clocks](details/clocks.md) · [the roster](details/roster.md) · [security](details/security.md) · [imports](details/imports.md) · [benchmarks](details/benchmarks.md) · [operations](details/operations.md) |
| **Evidence** | [the simulator](simulator.md) · [operators in the simulator](operators-in-the-simulator.md) · [the model](formal-model.md) · [checking histories](checking-histories.md) · [the check from outside](runs/outside-check.md), and [again with long faults and pipelines](runs/outside-check-2.md) · [first use](runs/first-use.md) · [the load generator](load-generator.md) · [emulated distance](emulated-distance.md) · [emulated packets](emulated-packets.md) · [the CI](ci.md) |
| **Tests by others than the authors** | [forced recovery](runs/testing-recovery.md) · [old disks and clocks](runs/testing-old-disks-and-clocks.md) · [scripts, import, expiry, the log and DNS](runs/testing-scripts.md) · [masters and the edge](runs/testing-masters-and-the-edge.md) · [the last fixes](runs/testing-the-last-fixes.md) · [notifications](runs/testing-notifications.md) · [the write path](runs/testing-the-write-path.md) · [caches](runs/testing-caches.md) · [the applier, the catalog, sorted files and notices](runs/testing-core.md) · [collections and operations](runs/testing-collections-and-operations.md) · [the tests that those changed](runs/testing-changed-tests-2.md) · [the tests that batches and paths changed](runs/second-reading-of-batches-and-paths.md) |

## Bugs

Each file in [bugs](bugs) is one bug: how it showed, its cause, the fix, the test, the cost and the attempts that failed. Its third line says whether it is fixed.
The [known issues](../docs/known-issues.md) are those that are not.

See also [the list of promises](promises.md), the checks of the fixes from outside, [first](runs/outside-check-4.md), [second](runs/outside-check-5.md), [third](runs/outside-check-6.md), [fourth](runs/outside-check-7.md), [fifth](runs/outside-check-8.md), [sixth](runs/outside-check-9.md), [seventh](runs/outside-check-10.md), [eighth](runs/outside-check-11.md), [ninth](runs/outside-check-12.md), [tenth](runs/outside-check-13.md), [eleventh](runs/outside-check-14.md) and [twelfth](runs/outside-check-15.md), [what they cost in speed](runs/cost-of-the-fixes.md),
[what the testers tried](runs/testers.md), [what is only suspected](suspected.md) and [the work that did not land](unlanded-work.md).

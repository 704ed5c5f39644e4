# The journal

One file for each key decision: what the problem was, what we tried, the numbers, and what we got wrong.

| | |
|---|---|
| **Measurements** | [the baseline](baseline.md) · [full load](full-load.md) · [reads for stock clients](reads-runs.md) · [lossy and narrow links](transport-runs.md) · [frozen nodes on 15 machines](failure-runs.md) · [faults on real processes](fault-runs.md) · [loose ends](loose-ends.md) |
| **The protocol** | [commands run at release](run-at-release.md) · [retries that outlive their tokens](once.md) · [founding](founding.md) · [restarts](restarts.md) · [forced recovery](forced-recovery.md) · [a second review of the operator's commands](operator-review.md) · [comparing logs after a recovery](stranded-voters.md) · [takeover](takeover.md) · [lease length](lease-length.md) · [fencing](fencing.md) · [judging peers](judging-peers.md) · [slow disks](slow-disks.md) · [a second feed](second-feed.md) · [rebuilding](rebuilding.md) · [trusting a clock](clock-trust.md) · [the time daemon](time-daemon.md) |
| **Reads and writes** | [order on a connection](connection-order.md) · [a review of that code](connection-review.md) · [forwarding reads](forwarding.md) · [the planner](planner.md) · [hot keys](hot-keys.md) · [a review of reads, clocks and Sentinel](reads-review.md) · [stop times for every write](stop-times.md) · [the write path](write-path.md) · [100,000 writes a second](write-rate.md) · [slow commands](execution.md) · [overload](overload.md) · [the account of work](work-account.md) · [many nodes](many-nodes.md) · [gathering reports](gathering.md) · [TCP between regions](tcp.md) · [a transport for lossy links](transport.md) |
| **The node** | [the table](table.md) · [the store](store.md) · [the client edge](client-edge.md) · [the tail of reads](read-tail.md) · [clocks, sockets and disks](running-a-node.md) |
| **For users** | [commands](commands.md) · [watches, and hashes that stand for keys](watches.md) · [import](import.md) · [security](security.md) · [strangers and greedy users](strangers.md) · [backup](backup.md) · [Sentinel for stock clients](sentinel.md) · [hedging in the Go client](client-hedging.md) · [the proxy](proxy.md) |
| **Evidence** | [the simulator](simulator.md) · [operators in the simulator](operators-in-the-simulator.md) · [the model](formal-model.md) · [checking histories](checking-histories.md) · [the check from outside](outside-check.md), [again with long faults and pipelines](outside-check-2.md), and [with lost packets, fencing and the proxy](outside-check-3.md) · [first use](first-use.md) · [the load generator](load-generator.md) · [emulated distance](emulated-distance.md) and [packets](emulated-packets.md) |

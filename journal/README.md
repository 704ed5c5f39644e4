# The journal

One file for each key decision: what the problem was, what we tried, the numbers, and what we got wrong.

| | |
|---|---|
| **Measurements** | [the baseline](baseline.md) · [full load](full-load.md) · [reads for stock clients](reads-runs.md) · [faults on real processes](fault-runs.md) · [loose ends](loose-ends.md) |
| **The protocol** | [commands run at release](run-at-release.md) · [retries that outlive their tokens](once.md) · [founding](founding.md) · [restarts](restarts.md) · [forced recovery](forced-recovery.md) · [a second review of the operator's commands](operator-review.md) · [recoveries that strand good disks](stranded-voters.md) · [takeover](takeover.md) · [lease length](lease-length.md) · [judging peers](judging-peers.md) · [trusting a clock](clock-trust.md) · [the time daemon](time-daemon.md) |
| **Reads and writes** | [order on a connection](connection-order.md) · [a review of that code](connection-review.md) · [the planner](planner.md) · [hot keys](hot-keys.md) · [a review of reads, clocks and Sentinel](reads-review.md) · [stop times for every write](stop-times.md) · [the write path](write-path.md) · [overload](overload.md) · [the account of work](work-account.md) · [many nodes](many-nodes.md) · [gathering reports](gathering.md) · [TCP between regions](tcp.md) |
| **The node** | [the table](table.md) · [the store](store.md) · [the client edge](client-edge.md) · [clocks, sockets and disks](running-a-node.md) |
| **For users** | [commands](commands.md) · [watches, and hashes that stand for keys](watches.md) · [import](import.md) · [security](security.md) · [strangers and greedy users](strangers.md) · [backup](backup.md) · [Sentinel for stock clients](sentinel.md) · [hedging in the Go client](client-hedging.md) |
| **Evidence** | [the simulator](simulator.md) · [operators in the simulator](operators-in-the-simulator.md) · [the model](formal-model.md) · [checking histories](checking-histories.md) · [the check from outside](outside-check.md), and [again with long faults and pipelines](outside-check-2.md) · [first use](first-use.md) · [the load generator](load-generator.md) · [emulated distance](emulated-distance.md) |

## Bugs

Each `bug-*.md` file is one bug: how it showed, its cause, the fix, the test, the cost and the attempts that failed. Its third line says whether it is fixed.
The README's [known issues](../README.md#known-issues) are those that are not.

See also [the list of promises](promises.md), the checks of the fixes from outside, [first](outside-check-4.md), [second](outside-check-5.md), [third](outside-check-6.md), [fourth](outside-check-7.md), [fifth](outside-check-8.md), [sixth](outside-check-9.md), [seventh](outside-check-10.md), [eighth](outside-check-11.md) and [last](outside-check-12.md), [what they cost in speed](cost-of-the-fixes.md),
[what the testers tried](testers.md), [what is only suspected](suspected.md) and [the work that did not land](unlanded-work.md).

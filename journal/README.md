# The journal

The manual says what Perch does, and the journal says why. Each page in this folder is one decision: the problem, the options with their numbers, and the wrong guesses.
A page's figures are those of the code at the time. [Performance](../docs/performance.md) has the present ones.
The authors, testers and reviewers that these pages mention were language models. *The brief* is the project's first list of requirements.

## Read these ten first

After [the design](../docs/design.md), in this order:

1. [Run at release](run-at-release.md): why nothing can reveal a write early.
2. [Log order](log-order.md): why a cleverer order was taken out.
3. [Lease length](lease-length.md): one number trades stalled writes against lost local reads.
4. [Stop times](stop-times.md): how reads avoid waiting for writes.
5. [Takeover](takeover.md): a new leader in under a second, with no timeout to set.
6. [Restarts](restarts.md): why no disk is trusted.
7. [Recovery](recovery-by-seal-and-commit.md): the second design, after the first lost writes.
8. [Sub-leases](sub-leases.md): caches that are never stale.
9. [Datagrams with parity](transport.md): why not TCP.
10. [The simulator](simulator.md): how rare faults are found.

## Beside the decisions

| | |
|---|---|
| [Runs](runs/README.md) | Measurements, reviews and checks from outside. |
| [Bugs](bugs/README.md) | One page for each: how it showed, its cause, its fix and its test. |
| [Promises](promises.md) | One checkable sentence for everything that Perch promises. |
| [Contradictions](contradictions.md) | Where the manual disagreed with itself or the brief, and how each was settled. |
| [Suspected faults](suspected.md) | What we tried to show, and could not. |
| [Verdicts](verdicts.md) | What became of each known fault and lead of c38c3840. |
| [A shorter manual](manual.md) | What the manual keeps, and where the rest went. |
| [Work that did not land](unlanded-work.md) | What one failing test cost, and what was brought over. |
| Details behind the manual | [benchmarks](details/benchmarks.md), [clients](details/clients.md), [clocks](details/clocks.md), [commands](details/commands.md), [guarantees](details/guarantees.md), [imports](details/imports.md), [operations](details/operations.md), [protocol](details/protocol.md), [roster](details/roster.md), [security](details/security.md) |

## The log and the read

| page | what it decided or found |
|---|---|
| [Run at release](run-at-release.md) | Commands run when released, not when chosen, so no value can be seen early. |
| [Log order](log-order.md) | Commands run strictly in order, and slow ones wait outside the log. |
| [Batches](batches.md) | One slot holds up to 512 writes. |
| [Marks and tickets](marks-and-tickets.md) | One rule decides when any read may be answered. |
| [Larger slots](larger-slots.md) | Origins share a budget of slots, and a full leader sends each region one copy. |
| [Forwarded reads](forwarded-reads.md) | They go in batches, off the loop, and one responder keeps a connection's order. |
| [Order on a connection](connection-order.md) | Pipelined reads wait together, by code that the simulator runs too. |
| [Lease length](lease-length.md) | A grant lasts 180 ms more than the round trip to a majority. |
| [The planner](planner.md) | Samples of traffic choose each range's responders. |
| [Notices](notices.md) | Keys are announced early, so that regional writes are quick in one order. |
| [Sub-leases](sub-leases.md) | A cache borrows a piece of its node's lease, and no write waits for its answer. |
| [Feeds](feeds.md) | The log takes a tree in each region, and a node leaves a quiet upstream at once, within an allowance. |
| [Late nodes](late-nodes.md) | A node whose log is late passes its reads to a neighbour, and no write waits for it. |
| [Gathering reports](gathering.md) | In a large cluster, one node reports for its region. |

## Clocks and stop times

| page | what it decided or found |
|---|---|
| [Hot keys](hot-keys.md) | Scheduling a write beats holding or forwarding its reads. |
| [Stop times](stop-times.md) | Every write to a range that is read gets one, not only hot keys. |
| [Planning stop times](stop-times-from-releases.md) | They follow how late releases really are. |
| [The policy of horizons](horizon-policy.md) | The leader chooses one time for all voters, and a holder stays timed unless its own history objects. |
| [Trusting a clock](clock-trust.md) | Each stop time carries its bound, and nodes measure their clocks against it. |
| [Proofs against a clock](clock-proofs.md) | A clock that was proved wrong stays distrusted until it is proved right. |
| [Clock witnesses](clock-witnesses.md) | A third voter tells a lopsided link from a wrong clock. |
| [Horizons and clocks](horizons-and-clocks.md) | A write goes on without a stopped holder, and only its reply waits for proof that the holder has stopped. |
| [The time daemon](time-daemon.md) | chronyd's own error can replace the operator's guess. |

## Leaders and sick nodes

| page | what it decided or found |
|---|---|
| [Takeover](takeover.md) | Probes and a named standby replace the election timeout. |
| [Paths and leadership](paths.md) | Links and leaders are judged apart, which ended most stalls. |
| [Thresholds](thresholds.md) | Each number in those judgments, with its reason. |
| [Shared noise](hiccups.md) | Where most nodes have hiccups, one costs no lease and no leader. |
| [Judging peers](judging-peers.md) | Bar a node that is sick, and never one that is only far. |
| [One sick node](one-sick-node.md) | Stop times allow for a detour as soon as a link is cut. |
| [Takeovers in an overload](takeovers-in-an-overload.md) | An overload excuses only so much of a leader's silence. |
| [Narrow links after a fault](narrow-links-after-a-fault.md) | Five mends that keep a full link from costing a takeover. |

## Restarts, recovery and forks

| page | what it decided or found |
|---|---|
| [Restarts](restarts.md) | No disk is trusted, so a restart is a change of membership. |
| [Founding](founding.md) | A cluster's id covers its founders, and all must agree before it starts. |
| [Recovery](recovery-by-seal-and-commit.md) | Seal, stage, and only then commit, so that a failed attempt loses nothing. |
| [Recovery by consent](forced-recovery.md) | The design that it replaced. |
| [Stranded voters](stranded-voters.md) | Compare the logs themselves to decide who may follow a recovery. |
| [Removed names](removed-names.md) | A removed name never returns. |
| [Signatures](signatures.md) | Voters sign each change of members, so that an old disk finds itself out. |
| [Two sides](two-sides.md) | One rule says which side of a fork stops. If it cannot, both do, and an operator chooses. |
| [Disputes](disputes.md) | Nodes whose results differ, with no majority, answer nobody. |

## Retries and overload

| page | what it decided or found |
|---|---|
| [`ONCE`](once.md) | Ticks in the log keep a retry from outliving its token. |
| [Sessions](sessions.md) | Numbered writes let nodes forget replies at once. |
| [Tokens](tokens.md) | A flat layout takes a third of the memory. |
| [Overload](overload.md) | Bound each part's memory, and shed large reads. |
| [Pacing by debt](pacing-by-debt.md) | Nodes report the rate that they can carry, and origins share a little less than that. |
| [Waiting for room](waiting-for-room.md) | A write waits up to 1 s before it is refused. |
| [The account of work](work-account.md) | Every node charges a command alike, and stops it at a limit. |

## The network

| page | what it decided or found |
|---|---|
| [TCP between regions](tcp.md) | The tail was BBR, and the stall was slow start. |
| [Datagrams with parity](transport.md) | A lost packet is repaired without a round trip. |
| [TCP stands by](transport-wiring.md) | It takes over with no message lost when UDP is blocked. |
| [The log on machines that are short of time](log-transport.md) | A window follows a full link, and TCP was no better. |
| [Reads under heavy writes](heavy-writes.md) | The applier is the limit, and a stricter window in an overload cost too much. |
| [Sharing a link](transport-fairness.md) | How the log keeps its share beside BBR. |
| [Large datagrams](large-datagrams.md) | A busy link uses 8 KiB where probes of that size pass. |
| [Parcels](parcels.md) | Large values travel ahead of the log, so they hold up no small write. |

## Storage

| page | what it decided or found |
|---|---|
| [The table](table.md) | Slabs outside Go's heap, at under 25 bytes a key. |
| [The store](store.md) | The log and the state are two Pebble databases. |
| [The log's syncs](log-syncs.md) | The log lies over zeros, and a sole voter syncs a copy beside it. |
| [Gathered saves](gathered-saves.md) | Heavy writes are sorted in memory, and ingested as files. |
| [Compactions](compactions.md) | Files are cut at the same keys, so that compactions run side by side. |
| [The stream's records](stream-records.md) | One record for each batch, with results. |
| [Reads that miss memory](cold-reads.md) | Filters and indexes stay in memory, so a miss reads one block. |
| [The hot set](hot-set.md) | A key stays in memory at its second miss. |
| [Sorted files](sorted-files.md) | Snapshots and backups copy files, not keys. |

## The speed of a node

| page | what it decided or found |
|---|---|
| [The client port](client-edge.md) | Parse a batch, prefetch its keys, and use few threads. |
| [What a read costs](read-cost.md) | Most of it is the kernel's, so the target against Valkey is missed. |
| [Reads beside writes](reads-beside-writes.md) | What writes cost the reads around them. |
| [A read's latency](read-latency.md) | One thread waits in the kernel, at a raised priority. |
| [The write path](write-path.md) | The loop waited for memory. Bulk loads pace themselves by delay. |
| [What a write costs](write-costs.md) | Where the time went once slots held batches. |
| [The applier](applier.md) | Commands run on a goroutine of their own, and delay no lease. |
| [What a node's commands cost](node-costs.md) | The applier's limit is instructions, spread evenly. The targets beside Valkey are missed. |
| [A short path for SET](short-path.md) | A batch's `SET`s run without an op. The applier is 30% quicker, and still one goroutine. |
| [A write's garbage](write-garbage.md) | Reuse saves time only with prefetching. A real reader has costs that the applier's benchmark lacks. |
| [What collections cost](collection-costs.md) | Estimates held busy small collections back. Pages are stored once for a slot, and records kept in sorted runs. |
| [What an idle node costs](idle.md) | Wakings are the cost, and the beats that promise 5 needs leave twice the target. |
| [Tails at 275,000 writes a second](write-tails.md) | The applier's lag holds reads, and spare threads made it worse. |
| [The slowest reads at that rate](read-tails.md) | Read-backs waited for a full applier, and a `PING` for a thread to wake. |
| [The loop's naps](naps-and-write-p99.md) | Shorter naps, for a write's last ten milliseconds. |
| [Real clocks, sockets and disks](running-a-node.md) | A cheap clock that runs through a suspend, and how often to flush. |

## Commands

| page | what it decided or found |
|---|---|
| [Types, TTLs and watches](commands.md) | They cost a plain key one byte. |
| [Held time](held-time.md) | After most clocks step, the log believes neither time for a while. |
| [Closed time](closed-time.md) | The leader ends due keys a write ahead, so their reads need no entry. |
| [Overdue keys](overdue-keys.md) | Only the log ends a key, so a read that meets one waits for it. |
| [Deferred commands](deferred-commands.md) | The log puts off a command that its origin misjudged, with the rest of its connection. |
| [Inputs](inputs.md) | A write carries the old values that it reads, so that no other node need store them. |
| [Watches](watches.md) | No hash that a client can choose may change an answer. |
| [Large collections](large-collections.md) | Trees of pages under hidden keys. |
| [Lua](scripts.md) | Our own evaluator, with gopher-lua's parser. |
| [Scripts in the log](scripts-in-the-log.md) | A script is one metered command, whose keys are known beforehand. |
| [Notifications](notifications.md) | Messages come from the log, in its order. |
| [Following a prefix](change-feed.md) | The prefix is part of the stream's name, so stock clients can ask for it. |
| [Effects, groups and retention](effects.md) | The applier notes each edit, and the reader nets them. The fullest disk sizes the stream. |

## Clients

| page | what it decided or found |
|---|---|
| [The edge](edge.md) | The Go client runs beside any application, as a proxy. |
| [Edges that follow the members](seeds.md) | Nodes tell their addresses, and a found node is judged like a seed but casts no vote. |
| [Overloads at the edge](edge-overload.md) | Refuse the callers who outrun the cluster, slow a bulk load, and neither retry nor hedge what a busy node has. |
| [Faults at the edge](edge-faults.md) | Subscribers take turns to move, a second socket judges a silent one, and large replies travel apart. |
| [The cache](cache.md) | Replies live in segments that never change, so a hit takes no lock. |
| [What a client knows of its cluster](client-witnesses.md) | It chooses on evidence, never goes back in the log, and follows a restore only when told. |
| [Putting back](putting-back.md) | The log holds a pop's reply until its node, edge or Go client has delivered it or put it back. |
| [A pipeline's deadline](pipeline-deadline.md) | Prevent the copy of a pipeline, in place of recognising it. |
| [Lost watches](lost-watches.md) | A watch outlives its connection, and a token says that it is watched. |
| [Finishing connections](finishing-connections.md) | Shorten a slow reader's replies, and hand the port to a new edge, in place of logging fingerprints. |
| [What an edge costs](edge-costs.md) | Fewer hand-offs for a miss, and idle connections to nodes close. |
| [A key's node](key-routing.md) | Rendezvous hashing makes a region's memory add up. |
| [Hedging](client-hedging.md) | Why a percentile cannot tell the Go client when to ask another node. |
| [Naming masters](naming-masters.md) | The log names each region's Sentinel master. |
| [Closing a connection](closing-a-connection.md) | A node closes one only between pipelines. |
| [Sentinel](sentinel.md) | Why stock clients get Sentinel, and its first design. |

## Operations

| page | what it decided or found |
|---|---|
| [Security](security.md) | TLS, and one check of rights where a request arrives. |
| [Proving a password](proved-passwords.md) | SCRAM, bound to TLS, and why an old hash is not enough for it. |
| [A node that has missed a removal](missed-removals.md) | It gives no data without a majority's word. The backups stop a restart from old disks. |
| [Three losses that we choose to risk](silent-witnesses.md) | An outage of the backups blocks no restart and no write, and an edge needs no disk. |
| [The limits of security](security-limits.md) | Three are serious, and it says why the rest are not. |
| [Strangers and greedy users](strangers.md) | A lobby before login, and a share for each user after it. |
| [Reloading](live-changes.md) | SIGHUP changes users and certificates. |
| [Backups](backup.md) | A backup is the saved state, and is restored through running, empty nodes. |
| [Scheduled backups](scheduled-backups.md) | One voter stores encrypted backups, and the log between them. |
| [Import](import.md) | A fence stops the late writes of an earlier run. |
| [Moving in from Redis](moving-in.md) | Copy by `SCAN` and ordinary commands. |
| [Exports](export.md) | A node walks one prefix in a snapshot. An undo compares and sets each member. |
| [Rolling upgrades](rolling-upgrades.md) | New features stay off until the log turns them on. |
| [Release numbers](release-numbers.md) | Where the number stands, and what installing 0.11 and opening old data showed. |
| [Diagnosis](diagnosis.md) | `SLOWLOG` says what a command waited for. |
| [Facts](facts.md) | A miss outside the share goes to a keeper, which answers as of the asker's own slot. |
| [Held keys](held-keys.md) | A command keeps the keys that it has fetched, and no builder waits for a keeper. |
| [Readers with shares](shares-operations.md) | A join states its folder's share, and whole voters copy, audit and scan for it. |
| [No whole node](no-whole-node.md) | A lost or full share stops no other, and heavy writers leave the window time. |
| [Voters with shares](shares-for-voters.md) | A voter keeps each slot until a majority of replicas has it for every bin. |
| [Slow keepers](slow-keepers.md) | Origins pace their writes by the disks of the keepers that a majority of replicas needs. |
| [Cuts](cuts.md) | Keepers hold one slot, and one node merges their keys: for scans, backups and snapshots. |
| [Packages](packages.md) | One Go program makes them all. |
| [Maintenance](maintenance.md) | Drains, whether a node can stop, and when a start has ended. |

## Testing and the code

| page | what it decided or found |
|---|---|
| [The simulator](simulator.md) | The real protocol runs on simulated time, under random faults. |
| [The bubble](bubble.md) | Real nodes, edges and clients run on simulated time too. |
| [Operators in the simulator](operators-in-the-simulator.md) | The `perch` commands run there too. |
| [The model](formal-model.md) | Small enough to search every order. |
| [Checking histories](checking-histories.md) | Linearizability when hundreds of operations overlap. |
| [The load generator](load-generator.md) | Open loop, with every answer checked. |
| [Emulated distance](emulated-distance.md) | Proxies make five regions without root. |
| [Emulated packets](emulated-packets.md) | The kernel's TCP meets real delay and loss. |
| [The CI](ci.md) | Lanes run side by side, and the simulator uses the time that they leave. |
| [The layout](layout.md) | Packages show what a right answer rests on, and the replica has parts that cannot reach it. |

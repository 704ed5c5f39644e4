# What the testers tried

Testers who wrote none of the code tried to break fd36bc2, bab3438 and 48e1154, and then each fix that followed. They used the unchanged programs, as separate processes, on one busy machine.
Each find has a page of its own, which says who found it. This page has what passed, and the leads that nobody has followed. The checks of every promise are [apart](outside-check-10.md).

## At fd36bc2

| part | what passed | with no verdict | finds |
|---|---|---|---|
| the core | 15 runs against an exact model, with 800 losses of power, full and frozen disks, 93 spoiled files, drifting clocks and 21 nodes. 74 pauses of the leader just after another fault, with 496 ms at worst. `blackbox` and `perch verify`. | Three, by the harness's faults. Nobody planted a bug to prove that checker. | none |
| the clients | 526,709 replies compared with Redis's, most under faults. Size limits. The examples. | One, repeated. | [A dropped watch](../bugs/handover-drops-a-watch.md), four ways to apply a write twice, and three smaller ones. |
| the operator's tools | 33 runs of 809 random commands under faults, with upgrades from each earlier release. 48 runs of changes, recoveries and partitions at once. 613 folders with one damaged file, but for five. | Five, by the harness's faults or a rightful refusal. | [Damage that passed for a tear](../bugs/damaged-log-passes-for-torn.md), and smaller ones. |

## At bab3438

The tester of the core saw no lost write, fork or stale read, with a checker that caught planted faults. It found [a slow takeover](../bugs/detour-through-the-paused-leader.md).
The tester of the clients saw no wrong answer, and found three faults in the recipes. The tester of the operator's tools found three more, and got back every write by following the guide word for word.

## At 48e1154

| part | what passed | with no verdict | finds |
|---|---|---|---|
| the core | 8 runs with 1,008 faults, 671,515 writes and 7.4 million values read. 60 takeovers with four and six voters, in 750 ms at worst. 203 of 204 random sets of cuts. Faults of 7 minutes. | Two: a stale cluster file, and writes that outran a log of 1 MiB. | [Blind detours](../bugs/blind-detours.md). |
| the clients | 12 runs with five clients, half with TLS: about 190 faults and 4 million checked reads. | Four, in whose last seconds a client or a node was probably starved. | [A cut-off sentinel](../bugs/cut-off-sentinel-names-a-dead-master.md), and four faults in the recipes. |
| the operator's tools | 8 runs of random commands with 307 faults. 92 upgrades from five earlier releases, 80 of them killed as they started. 48 restores under faults. 169 crashes during a change of members. | Three: one find, one documented warning, one stale cluster file. | [A promotion that was not saved](../bugs/add-returns-before-it-is-saved.md), and three smaller ones. |

## After the fixes

Most testers of a fix found something. These fixes had brought a fault of their own, which their pages describe:
[the check of the write-ahead log](../bugs/damaged-log-passes-for-torn.md), [fresh files for it](../bugs/value-is-replayed-as-a-batch.md), [the cut-off sentinel](../bugs/cut-off-sentinel-moves-a-healthy-master.md),
[the check of the manifest](../bugs/key-makes-a-torn-manifest-damage.md), [the wait for transactions](../bugs/handover-drops-a-watch.md), [the detour in a restart](../bugs/restart-stalls-on-one-bad-link.md), [the bare majority with a detour](../bugs/deaf-voter-on-a-detour-keeps-the-leader.md),
[the dialling of a former address](../bugs/former-address-blocks-a-restart.md), which was undone, [the other detours](../bugs/blind-detours.md), [the proof against a clock](../bugs/slow-links-clear-a-bad-clock.md), [the promise to a recovery](../bugs/recovery-heard-at-second-hand.md) and [the patch of ioredis's reader](../bugs/ioredis-multi-shifts-replies.md), which was taken out.

## New seeds of the simulator

| commit | first seeds | seeds, over the random tests | failed |
|---|---|---|---|
| fd36bc2 | 27060001, 27070001 | 45,000 | One: [a removed voter strands a recovery](../bugs/removed-voter-strands-a-recovery.md). |
| 5f56eee | 27080001 | 25,000 | Two: [a voter withdrew its consent needlessly](../bugs/replaced-voter-still-consents.md#attempts-that-failed). |
| a02926d | 27090001 | 35,000 | One: [a wrong check](../bugs/weakened-tests.md). |
| 1f18563 | 28010001 | 13,000 | None. |
| 804eed9 | 28020001 | about 39,000 | Two: [a leader with narrow links](../bugs/takeover-with-a-second-sick-voter.md), and [a stale cluster file](../bugs/stale-file-holds-up-a-restart.md). Both are open. |
| 48e1154, d881e67, ef4f23d | 28040001, 28100001, 28200001 | 29,500 | None. |
| 25f9ef6 | 28300001 | 13,000 | One: [a recovery heard of at second hand](../bugs/recovery-heard-at-second-hand.md). |
| 8d29dfe, e896267 | 28500001, 28600001 | 31,600 | None. |
| de5bc06 | 28700001 | 10,000 | None. |

## Seen once, and not traced

- With twenty nodes on six busy cores, a node had no lease for 54 s after a fault, and was sitting out when the run's patience ended ([B3](outside-check-7.md)).
- A recovered bare majority with one disk that syncs in 300 ms changed its leader about every 1.3 s, though writes succeeded.
- A node took 27 s to become ready after a stutter and a pause of the leader.
- With twenty clients in one starved process, node-redis ran two transactions without their watch, on connections without the name `only-watched`. They probably took over the [3 s](../../docs/sentinel.md#watched-transactions) that a node waits.
- A bare majority with one disk that syncs in 0.5 to 1 s went through 35 to 55 ballots in a recovery, while `perch recover` said that there was nothing to recover.
- With seven voters on shared cores, one node's writes resumed after 1,065 ms. Alone, the same seed took 456 ms ([C14](outside-check-10.md)).
- Under a load average of over 130, ioredis's reads once stopped for 32 s, and node-redis took 14 to 32 s to leave a frozen node.
- In the simulator, a reader can stall for 7 s or more while only the log's lane of one of its links is dead.

## Leads from reading, not tried

- After a restart, a leader rebuilds the ages for `log_max_age` from the times at which writes were taken. One that was ordered much later could make it trim about 1/64 of the stream early. Consumers would be told.
- `perch backup folder` does not say if a folder is that of an emptied voter which had not yet rejoined.
- A node that restarts inside a cut-off region names a cut-off master for every region. A master that restarts while a sentinel is cut off may lose that sentinel's clients at the heal with no handover.
- `only-watched` may not apply to a command that arrives in one pipeline with the `CLIENT SETNAME`. A watched `EXEC` that only reads 60,000 keys gets `NOLEASE` at every node.
- A refused peer dials again after 1 s. With TLS and 300 ms of distance, that could outlast the 1.5 s for which [a new node listens](../bugs/init-races-an-emptied-node.md).
- Promises of over 16 MiB, on a narrow link or from a voter that lacks a `Join` under its name.
- Sectors that are reordered within one write, and loss of power on another file system than ext4.
- `perch member add` or `remove` might succeed before the change is saved, if the leader dies before any other node knows that it is chosen. A repeated `add` waits for ever if it cannot reach the leader's admin port.
- A late `Trimmed` from a snapshot's source could cost a second snapshot.
- A folder whose `log` and `state` are from two lives of one node might pass for whole.
- The owner of a recovery waits without limit for a voter that follows its ballot, even if that voter's promise cannot arrive.
- With ioredis's `waiter`, an `XREAD` that blocks for over 60 s is sent again, against the recipe's advice. From `$`, it could then skip an entry.
- With `clock_source = "daemon"`, a daemon that has slewed back to the right time may [stay blamed](../bugs/old-proof-blames-a-good-clock.md) on links that have slowed.

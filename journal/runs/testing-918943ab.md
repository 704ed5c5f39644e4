# Testing 918943ab, and the fixes that followed

Each test ran for an hour at most on real processes, and was by someone who wrote none of the code. They had a few cores of a crowded machine, so they judge answers and not times.
None found a lost acknowledged write, a stale read or a fork.

| part | find | shown |
|---|---|---|
| Clients | [A long pipeline ran up to four times](../bugs/long-pipeline-outlasts-its-client.md), with no fault and go-redis's defaults. | every trial |
| | [A pop outlasted a time-out of 3 s](../bugs/one-leader-pause-loses-a-pipelined-pop.md), so a write ran twice. 3df6f933 passes. | 6 of 6 |
| | [A write behind a wait ran twice](../bugs/late-pop-outlasts-its-pipeline.md). | 10 of 10 |
| | [A woken node revived an expired key that it had not applied](../bugs/woken-node-revives-a-key-it-has-not-applied.md). | 9 of 12 |
| | [A repeat told a later `TIME`](../bugs/repeat-tells-a-later-time.md). | 3 of 3 |
| | [An edge took 5.5 s over a login's first `TAGGED` command](../bugs/edge-answers-a-tagged-command-late.md) in an outage. | 3 of 3 |
| The operator's tools | [On full disks, an edge failed reads and deletions](../bugs/full-disks-fail-an-edges-reads.md). | 2 of 2 |
| | [A repeated `init` hid that the level was still 0](../bugs/repeated-init-hides-a-low-level.md). | 3 of 3 |
| | [An import of CSV dropped carriage returns](../bugs/csv-import-drops-carriage-returns.md). | 3 of 3 |
| | [An upgrade from c49dba51 took no signed backup](../bugs/upgrade-takes-no-signed-backup.md). | 3 of 3 |
| | [Full disks refused a `WATCH` of an expired key](../bugs/full-disks-refuse-a-watch-of-an-expired-key.md). | 3 of 3 |
| The core | [`TIME` showed a key to be due that was still there](../bugs/time-shows-a-key-due-that-is-still-there.md). | 44 of 45 keys on `far` |
| | [A node that is too far for a lease refused `LOGID`](../bugs/too-far-node-refuses-logid.md) for ever. | 15 of 15 |
| | Soon after a narrow link had healed, [a takeover took some node's writes 2.8 s to over 4.5 s](../bugs/takeover-is-slow-after-a-narrow-link-heals.md). | 4 of 5; control 0 of 3 |

## The record

This is the recorder of [the seventeenth check](outside-check-17.md). **As it was, it passed all 8 runs. With more clients and a stricter judge, it failed all 20,** by the finds above. Nobody else has read those changes.

- **Stricter:** a read of a due key on full disks must fit the log with that key absent. A restored log must match in every field. Only an edge that then ended may hang up. A repeat by go-redis is excused only at its edge's crash, or past its real time-out in a freeze. A lost element is excused only after a cut of 150 s. Keys may be 100 ms overdue, in place of 300. The first eight records pass this judge too.
- **Still excused:** a pop that outwaits an outage, and an edge that turns a new connection away while it reaches no node. The newer checks skip earlier releases.
- **Looser:** the advice on late replies leaves out the manual's three exceptions.
- **Added:** go-redis at an edge with a time-out of 3 s, with writes behind a wait, and with long pipelines; tagged commands at edges; `TIME` between writes; scans of several steps; TLS to edges; outages of a majority; damaged files.

The judge noticed all 35 planted faults. A first try missed one lost message, which 12 more tries noticed. It was supposed to be a closed subscriber's last, and those are no longer planted.

The table gives thousands of commands, and what failed: *r* repeated writes, *v* writes that were refused but had run, and *t* a `TIME` from after a later write.

| run | as it was | widened, first turn | second turn |
|---|---|---|---|
| All kinds | 210: passed | 219: 6 r, 13 t | 186: 8 r, 52 v, 8 t |
| Full disks | 426: passed | 283: 2 r, 5 v, 8 t | 342: 12 r, 17 t, a lost element |
| Upgrade from c38c3840 | 440: passed | 346: 1 r, 4 t | 262: 1 r |
| Notices | 202: passed | 202: 6 r, 4 t | 268: 61 r, 9 v, 6 t, a message |
| Tokens | 885: passed | 908: 7 r, 41 t | 821: 10 r, 40 t |
| Recoveries, with TLS | 298: passed | 263: 11 r, 2 v, 10 t | 233: 24 r, 14 t |
| Clean stops | 352: passed | 427: 12 t | 262: 15 t |
| Changes of members | 197: passed | 313: 5 r, 10 t | 243: 1 r, 5 t |
| Damaged files | | 272: 3 r, 16 t | 244: 55 r, 3 v, 7 t |
| Outages | | 199: 1 r, 5 v, 2 t, an overdue key | 242: 6 r, 4 t |

Five single runs came before those, and **all failed** too: each by *t*, even one with no faults, and two by *r*. In four of them the judge first crashed, and was mended.
Every repeat was a resend by go-redis. The message was the judge's mistake: it had matched a subscriber with the wrong copy of a repeated `PUBLISH`. The overdue key was shown 10.6 s late, by a plain `GET` whose `SET` was in doubt. No script repeats that.

The record lacks power cuts, broken clock bounds, a trimmed stream, `only-watched`, `XREAD $`, and libraries other than go-redis.

## Clients

These found nothing:

- 26,000 random pipelines at a node and an edge, against Valkey 9. An edge's `EXEC` replies null if `HELLO 3` follows the `WATCH`. A `MULTI` or `WATCH` inside `MULTI` does not abort the transaction, as it does in Valkey.
- 9,233 pipelines and 2,353 resets at an edge, under kills and pauses. It closed 12 connections, each in a pipeline with `HELLO`, `RESET` or `CLIENT`.
- A reading of the Go client.

Leads:

- An edge closes an open connection whose `HELLO`, `AUTH` or `RESET` meets an outage.
- By reading, `ForgetDelay` and `noteFreshInput` forget a pipeline whose packets split between two commands.
- Pipelined pops with a time-out of 3 s were not tried at nodes, or with redis-py 6.

## The operator's tools

All ran with no distance.

| what held | runs |
|---|---|
| Checked writes on three or five voters, under restarts in old and new builds, kills, emptied nodes, interrupted upgrades, replacements and recoveries. Each kind of backup was restored and checked. | 6 of 150 s |
| Extracts to positions and times, with pauses, clocks up to 900 ms out, or upgrades | 9, with 1,545 extracts, of which 890 were refused |
| `--time` under steady load | 3, with 51 extracts; 6 were refused, all in the first 30 s |
| `backup folder` on damaged folders | 56: 37 whole, 16 refused, 3 short with a warning |
| `restore`, `recover` and `member`, with the command or nodes killed or paused | 3 |
| Moves with TLS, two voters, two dead of five, seven voters, 15 emptyings in turn, and restores with removed names | 6 |
| Replacing the authority and upgrading under load; `init` with mixed builds | 3; 6 clusters |
| Imports of odd data from Valkey, under kills and pauses, and of odd files | 1; 27 rounds; 39 files |
| Commands and reads on full disks; floods; room that comes and goes | 7; 6; 2 |
| A location that keeps filling, stops beside a hung one, finding `FLUSHALL`s, and level 2's commands on mixed builds | 5 |

Two more runs failed by the harness's faults, and were repeated. Three on full disks were void, since they never reached hidden keys.

Leads:

- `perch backup folder` fails on data that was set aside, if its state is what was damaged. It needs a second folder.
- With pauses of up to 2 s and right clocks, 39 and 29 of about 47 `--time`s were refused. Those clusters were under 40 s old.
- Floods of 1 MiB `COPY`s or large `SUNIONSTORE`s got only 45 to 123 writes in 30 s, on small disks that had room.
- Once, writes were refused for 60 s with about 100 MiB free, until a restart freed 26 MiB at each node.
- On full disks `DBSIZE` gave 34,590 while `KEYS *` gave 202, since it counts overdue keys.

Not run: `recover --keep` and forks, recoveries on old disks, S3, power loss, expired certificates, changes of rights, `master home` and the alerts.

## The core

| run | size | result |
|---|---|---|
| The review's recorder: three voters; five, mixed with c49dba51; no bound, beyond memory; far links with 2% loss; TLS and members, mixed with c38c3840; notices | 6 runs | All answers were right. **Three runs failed,** since 8 blocking pops at edges had no reply in 12 s. Each fell in an outage that ended with `perch recover`; those were not traced. On the far links, of up to 300 ms each way, 3 of 4 takeovers took over 1 s, and up to 1.24. |
| The tester's own checker: pipelines, `TIME`, TTLs, scripts, watches, tokens and pops, under faults and wrong clocks | 8 runs, 229,000 operations | Only the find about `TIME`, after which its checks got 90 ms of slack. The upgrade from c38c3840 **failed** those of expiry, as level 0 should. They were not split by level. |
| Kills and starts, against Valkey | 264,000 writes, 50 starts | held |
| Expiry on full disks, with restarts | 16,135 reads | held |
| Sessions' replies after a restart from 4 GiB to 128 MiB | 116,000 repeats | held |
| Sets of cut links | 9 | No write failed. The longest gap was 1.03 s. |
| Pauses of the leader after other faults | 46 | **Five took over 1 s:** four are the find, and one had a link that was still narrower than the log. |

In 13 more trials of that find, 11 had a node over 1 s, but two clusters shared the cores. The recorder could not run with one voter or four.

Leads: by reading, a slow node may show a key after another with a later deadline was shown absent elsewhere. A node too far for a lease was the leader 8 s after its start.
Not run: a time daemon, 20 nodes, power loss, damaged disks, an even number of voters with wrong clocks, and Sentinel at a far node.

## Tests of the fixes

These were at 91210d60, feb65efb or ecae4086. [The bugs](../bugs/README.md) and [the known issues](../../README.md#known-issues) say what became of each.

| find | shown | at 918943ab |
|---|---|---|
| With no fault, an edge gave up on an `LPOP` behind a wait after 125 ms, and jobs were lost. | 3 of 3 | no |
| A blocking pop behind a slow read was sent too late, and lost its element. | 3 of 3 | no |
| An edge missed a hang-up behind unread commands, so a long pipeline still ran up to four times. | 6 of 6 | yes |
| It forgot a pipeline whose replies were unsent, with the same result. | 5 of 5 | yes |
| It did not recognise the copy that go-redis 8 sends. | 4 of 4 | yes |
| It took other processes' scripts for a copy, and refused them for 3 s. | 2 of 2 | no |
| A cut-off node's `TIME` fell up to 859 ms behind, so a lock seemed held after another client had it. | 2 of 2 | no |
| A read-only script's `TIME` showed a key to be due that the next command found. | 15 and 17 of 20 keys on `far` | yes |
| Just after a restart, a `TIME` between writes was up to 450 ms later than the commands behind it. | 4 of 4 under a random load | yes |
| At ecae4086, a `SCAN` among expiring keys took 2.8 s, and a write behind it failed. | most tries, in 2 of 2 runs | no |
| At level 3, a first reply's `TIME` had microseconds that its repeat lacked. | three times, with no script | |

The record's runs on the fixes are in [the eighteenth check](outside-check-18.md).

At the edge, the six earlier scripts were quiet. These held too: 113,000 operations on disks that fill and empty; 44,824 pops of the Go client under faults, where each of 120 lost elements had `ErrUnknown`; and 28 patient bulk loads at once. redis-py 6 was not run.

Leads: on full disks, 100 pipelining writers open about 740 connections to nodes a second, which may use up the ports. By reading, `leaveStraggler` forgets a pipeline that overflowed, and redis-py's first packet may be too short to be recognised.

In the core these held:

- Three rolling upgrades to level 3, from 918943ab and c38c3840, with rollbacks, emptied disks and a crash of all nodes. All logs were equal, and five restores gave the same state.
- Seven runs of the invariants of expiry, apart from `TIME`, whose rule six of them **broke.** Once, `TIME` went back by 13 ms within a pipeline at an edge.
- About 7,400 commands at a node that doubts the time, and three runs on lossy or policed UDP.

The script of the repeated `TIME` reached no verdict, since it does not expect the new `NOLEASE`. Four other runs failed by the harness's faults.
By reading, a token that a transaction of one more or one fewer step reuses may be misread. f9fc13d4 and the far node's `LOGID` were not tested.

### Backups and the store

At 46c6db7d, this test found no loss and no wrong answer. It also met the slow `SCAN`. And a restart during the extra full backup [left unsigned log in the chain](../bugs/upgrade-takes-no-signed-backup.md), in 2 of 2 runs.

These held: 672 pipelines at nodes that doubt the time; 48 random CSV files; 56,162 checked reads at nodes of 128 MiB through five kills; a reader that was promoted in an outage, where 918943ab leaves a gap; four damaged manifests; and 12 times in c38c3840's backups, all refused with the right positions. Four set-ups failed by the harness's faults.

Seen once: `LOGID` inside `MULTI` still gets `NOLEASE` at a far node, and five pipelined `LOGID`s there make the write behind them fail.

### The fixes of those finds

At 6a76ebc0, a last test found five things that had worked at 918943ab. It saw no crash, loss or wrong answer, but ran no checked record.

| find | shown | now |
|---|---|---|
| `TIME` and 200 `GET`s among expiring keys took 6 to 12 s at a far node. | 4 of 4 | [Fixed](../bugs/time-shows-a-key-due-that-is-still-there.md) |
| After a worker's pipeline of just 3 s had been answered, its next one got `UNKNOWN`. | 3 of 3 | [Fixed](../bugs/long-pipeline-outlasts-its-client.md) if that had waited for elements |
| One client's `TIME` slowed an edge's other reads. | 2 of 2 | [Open](../bugs/one-clients-time-slows-an-edges-other-reads.md) |
| An edge refused a script behind an empty pop, and in an outage a second loader's pipeline. | 3 of 3 each | [Open](../bugs/edge-refuses-a-patient-clients-pipeline.md) |

Leads: bulk loads by way of an edge took 14 to 16 s, against 5 to 8, in one run under unequal load. By reading, `noteScriptsTime` walks the whole queue for each script. The pacer had only one light run.

Nobody but their authors has tried 7c07ebf2, 088debe1, 2c41a2a4, ebb65562 or 3382f49c, except by the record.

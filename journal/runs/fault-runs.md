# Faults on real processes

What has been run so far, with every run that missed. Each cluster had a virtual machine of 8 cores to itself, unless it says otherwise.

## Stalls
    perch bench --geography G --fault F --trials 20 --keys 100000 --reads 8000 --writes 1000

Commit f215256. Worst region that was not stopped, and worst of 20 trials, in ms. No answer was wrong, and no write or uncontended read failed.

| fault | stall on `kestrel` (750) | stall on `wide` (1,000) | resume on `far` (1,000) |
|---|---|---|---|
| leader paused for 2 / 5 / 10 s | 648 / 655 / 660 | 828 / 827 / 824 | 904 / 903 / 904 |
| leader killed | 663 | 821 | 907 |
| leader's region cut off | 641 | 791 | 760 |
| a responder paused for 3 s | 722 | 866 | 841 |
| and its reads local again after | 910 | 1,004 | 1,314 |

None of those 360 trials had a second stall or lapsed another node's lease. In one, 19 reads were forwarded. The same runs at 2d58ac0 and 5d68594 were within 20 ms of these; at 5d68594 one
`far` trial had a second stall when the killed leader restarted.

Illnesses on `kestrel`: write p99 from 3 s on, above the floor of the remaining nodes (the aim is 50 ms), and how many of 20 trials missed that.

| | on the leader | on a responder | misses at 2d58ac0 and 5d68594 |
|---|---|---|---|
| fsync takes 500 ms | 10 | **79, in 1** | responder: 0, then 5 (86 ms) |
| frozen for 300 ms of each second | 13 | **73, in 1** | none |
| starved | 12 | 14 | 1 on each (88 ms), then none |
| cannot receive | 13 | 12 | none |
| 2% loss | 11 and 13, in two runs | 16 | responder 2 (68 ms), then leader 4 (80 ms); see [judging-peers.md](../judging-peers.md) |

No trial there took more than one ballot. We have not found the cause of the two misses that remain. After a lasting illness, a node may wait 16 s for its lease.

| | |
|---|---|
| each link cut in turn | stall 541; no failed write, and all reads local |
| 200 ms more on the leader's links | one ballot, and writes resume after 752 |
| leader and first backup paused | resume 778 in a void run; 715 and 723 at the earlier commits. In two of the three runs, one trial had a second stall |
| every delay triples | stall 827; no failed write; leases lapse and come back by themselves |
| rolling restart by SIGTERM | no failed write; the slowest took 338, against a usual 277 |
| ten minutes with a 50 ms spike every 2 s | no ballot and no lapse, at both earlier commits |

## Power loss
Commit 66ad103, on five machines in five sites with the `kestrel` delays, under `perch verify --config`. Unsynced data was dropped in each region in turn, in two at once, and three times in all five.
All 40,822 acknowledged writes were in the log, and 124,720 reads were linearizable. With the log's fsync removed, the same check failed: a voter's log ended before a position that had already been shown.

## Random faults
Four one-hour runs of `perch verify` passed at 7091115, each with 397 to 495 faults, about 3 million reads and 950,000 writes. The slowest resume took 754 ms.
Shorter runs passed at later commits: two of 35 minutes (2d58ac0), four of 25 (5d68594), two of 15 (6c413c7) and seven of 6 (963f657). These failed:

| runs | cause | |
|---|---|---|
| 3 | Removing the leader insisted on a first backup that was dead. | fixed in 963f657 |
| 1 | Two reports of damage at once stopped the repair. | fixed in 963f657 |
| some early ones | The driver: it moved the lead to a reader, took ports from the ephemeral range, or lost its binary. | |
| 1 | **A wrong answer**, below. | fixed for flipped bits in fd874b7 |

### Damage to the end of a manifest
    perch verify --faults flip-bits --readers 1 --seed 3684512440

One of two six-minute runs with only this fault, at 963f657, broke promise 3. A bit was flipped in a stopped node's `MANIFEST-000001`. The node started without complaint, joined, and answered
nil for a key written minutes before.

The likely cause, since we did not keep the files: Pebble takes a bad last record of its manifest for a torn write and drops it. If that record added a table, the table's keys are gone, while the newer checkpoint survives in the write-ahead log,
so the node believes that it is current. The store checks for a lost write-ahead log, but not for this.

A first try to reproduce this with Pebble alone lost no key: it opened without complaint, but the flushed write-ahead log was still there and was replayed. We have not reproduced the loss itself in a test.

Calling every bad last record damage would close the hole and open another: a power cut of all nodes can tear that record on a majority, which would then set good data aside.
So `checkManifest` tells the two apart: a bad record is torn only if no good one follows it and part of it is missing or zero. A flip in the last record opened without complaint before,
and is now reported; so is a flip at each other byte. The same seed then passed once, with 51 faults, though a seed does not repeat a real run exactly.

That left a manifest that loses or zeroes a synced tail, which its own bytes cannot tell from a torn one. The options for evidence from outside the file:

| | |
|---|---|
| Note the manifest's length in a second file. | Covers manifests only, and adds a sync whose order matters. |
| Give the state no write-ahead log. | The state is then always a prefix, but trails by a write buffer, and the log's own database is as exposed as before. |
| A checksum over all keys. | Known only after minutes of reading, and the node answers long before. |
| **Chain the batches** (`store/chain.go`). | Each batch adds a key and removes its predecessor's, so any run of lost batches leaves a second key. It knows nothing of Pebble's formats, and a power loss cannot trip it. |

A test that cuts and zeroes each manifest and write-ahead log at every 23rd byte then reproduced the loss: 15 of its folders opened with keys missing. **It also showed a second bug**, in 72 folders, which we had
guessed at while writing it. A log that loses its end under a newer state gets back entries that a later ballot had replaced, in slots that the checkpoint covers, and the node would have fed those to a lagging peer as
chosen: a fork. The state now notes how many batches the log had, and a log with fewer forgets all that the checkpoint covers. We did not call that damage, since the state is whole and worth keeping.

The chain's keys made every flush of the log overlap the last, and its bytes written went from 1.97 to 2.91 times the input. With a higher threshold for compacting them it is back where it was.

| | |
|---|---|
| the simulator, seeds 1 to 100,000 | All pass at 5d68594, 6c413c7 and f215256. At 2d58ac0 one check did not finish; the history was linearizable, and the checker was improved. |
| the [check from outside](outside-check.md), with `-real-time`, on 3, 5 and 7 voters | All pass at 2d58ac0, 6c413c7, f215256 and 963f657; the worst resume took 836 ms. At 5d68594 no answer was wrong, but two runs saw `UNKNOWN` only after 4.3 and 4.5 s, which was then fixed. |
| six fuzzers of parsers, ports and the cluster file, ten minutes each | No crash. |
| the fuzzer that hands messages to a running replica | At first two of three runs were ended by the fuzzer's watchdog, neither by a panic. A report of an absurd highest slot made the leader order no-ops for ever, and is now ignored. A report of 800,000, which is possible, took the simulator 6.5 s to fill. No-ops are now ordered at a pace, and that input, which the fuzzer now starts from, takes 0.35 s. One run of ten minutes then passed, with 5 million inputs. |

## After the chain, the log in runs, and the work on TCP and overload
| | commit | result |
|---|---|---|
| the simulator, seeds 1 to 100,000 | 39e7d73 and 322e1f1 | All pass. |
| `perch verify --duration 1h`, seed 476836246 | a888bf0 | All five promises held through 466 faults; the slowest resume took 819 ms. |
| `perch verify --duration 10m`, twice | 39e7d73 | They held through 112 and 107 faults. |
| seven fuzzers, ten minutes each, the replica's among them | 39e7d73 | No crash. That of the client port ended in "context deadline exceeded" as its time ran out, with no failing input; ten more minutes passed. |
| the [check from outside](outside-check.md), every fault, five geographies, seeds 94 to 99, with `-real-time` | 322e1f1 | No wrong answer. On `seven`, 5 of 170,557 writes were answered after up to **4.18 s**, against 4, in an overload during which the harness itself stood still for up to 0.7 s. |

### Tests that changed or wavered meanwhile
- `TestHotKeysOutliveTheirLeader` failed once on a version that never landed (seed 4: resume 1,058 ms, stall 317). One region seems to have sent no write for 740 ms. The test was wrong, and has been [replaced](loose-ends.md#a-test-that-timed-its-own-load).
- The overload benchmark's `crowd` was made lighter, as it overloaded its generator. The old case is back as `crowds`. Its new rule for void runs was eased for low rates, after one run of large writes gave no figures.
- Four tests had lost strictness in passing, and a review restored it (fef5d67, db1ace3).
- `TestASlowStartDoesNotUnseatALeader` was drafted at 4 MB a second, which took 23 s to simulate, and landed at 1 MB. It fails without its guard.

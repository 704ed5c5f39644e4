# The fourth check from outside

This checks the fixes that came after 580e070 against [the list of promises](../promises.md), whose letters B, V, C and S it uses. Its author wrote none of those fixes.
Every node was its own process. Each run had four cores and a network namespace to itself, on a machine whose other cores were saturated, and was built from the newest commit of the moment.
So most runs are of a commit before the last. Time limits counted as failures in all of them.

No run showed a lost write, a fork or a wrong answer.

## What broke

| promise | what was seen | state |
|---|---|---|
| P49, P50 | In B2, writes at two nodes resumed 1,058 ms after a pause of the leader. The cores were half idle, so it was not starvation. | [Reproduced in the simulator and fixed](../bugs/reader-turns-to-a-far-feed.md). It showed only once on real processes, so those cannot confirm the fix. |
| P54 | In B1, B0 and C2, a cluster with good disks did not come back by itself after its majority had restarted. The nodes' files listed voters that had been removed or never added. | This is new, deliberate and documented: it is the cost of [a fix](../bugs/one-voter-disk-forks-cluster.md). Each node names the voters that it waits for. P54 holds only while the files are kept true. |
| P76 | In A1's row `many-keys`, two nodes lost their leases once, and 2.5% of `/readyz` requests failed. In `every-subscriber`, 8 of the victim's 194 new connections ended with EOF. | Not traced, and not fixed. The nodes waited 2 to 3 s for a processor for each second on one, so it may be starvation. But `many-keys` [has failed before](../strangers.md). A2 did not repeat either, which does not clear them. |

## The runs

| run | commit | command | reads; writes answered | verdict |
|---|---|---|---|---|
| B1 | 8e803e2 | `-geography three -mix flushes -rate 60 -seed 410001 -real-time` | not counted | **no verdict**: stuck in its 34th fault, `old-disk-all` (P54) |
| B0 | 0095dd1 | `-seed 410007 -rate 100 -faults pins,long-pipelines -real-time` | not counted | **no verdict**: stuck likewise, and killed |
| B2 | 95be7fd | `-geography three -mix flushes -rate 60 -seed 410010 -real-time`, 19 faults (below) | 452,278; 82,198 | **failed**: P50, and an import that rightly refused to go on (below). Every other check passed |
| T1 | 2ae6a7d | `-geography three -rate 60 -seed 410013 -real-time`, `leaders-in-turn` 8 times | 183,378; 27,784 | passed: 64 pauses, 772 ms at worst |
| T2 | 9a7da32 | the same with `-mix flushes -seed 410014`, and the distances of B2 after its changes of members | 317,458; 67,885 | **interrupted** for lack of time, while voters sat out. Its record passes: 40 pauses, 875 ms at worst |
| B3 | 2ae6a7d | `-geography five -rate 30 -seed 410006 -real-time`: every short fault | 1,411,072; 219,473 | passed; 611 ms at worst to resume |
| B4 | 58329cb | `-geography pairs -mix bulky -rate 30 -seed 410017 -real-time`, 13 faults | 264,964; 43,658 | passed; 674 ms |
| B5 | 58329cb | `-geography three -mix flushes -rate 60 -seed 410019 -real-time`, 13 faults | 207,511; 41,158 | passed; 861 ms |
| V1 | 8e803e2 | `--seed 410002 --duration 4m --load 300 --rate 400` | 112,017; 39,184 | passed, before the judge was tightened: 43 faults, 747 ms |
| V0 | 0095dd1 | `--seed 410008 --duration 40s --load 300 --rate 600 --faults pin --readers 0` | 22,186; 7,535 | passed |
| V2 | 13ea28b | `--seed 410015 --geography wide --readers 0 --duration 3m --load 300 --rate 400` | 62,857; 21,517 | passed: 32 faults, 672 ms |
| V3 | 58329cb | `--seed 410018 --geography internal/lab/verify/testdata/near.toml --readers 0 --faults long-pipelines,pin,pause-leader --duration 70s --load 300 --rate 600` | 46,532; 16,053 | passed: 7 faults, 440 ms |
| V4 | 58329cb | `--seed 410020 --duration 2m --load 300 --rate 400` | 45,234; 15,596 | passed: 21 faults, 571 ms |
| C1 | cfbc26b | `-seed 410003 -voters 5 -rounds 8 -bound 1ms -rate 80` | 163,544; 36,979 | **failed** on go-redis's `TRYAGAIN` with a tab. The same record passes the adapted judge: 19 old and 17 empty disks |
| C2 | adb5d9d | `-seed 410004 -voters 3 -rounds 8 -bound none -flush` | 31,374; 7,276 | **failed** (P54), with no log to judge |
| C3 | adb5d9d | `-seed 410005 -voters 5 -readers 1 -rounds 7 -lanes process,network,recover,member,roster -rate 60` | 86,089; 21,305 | passed: 14 recoveries |
| C4 | 994ab4a | `-seed 410012 -voters 3 -readers 1 -rounds 6 -memory 128MiB -ballast 40 -rate 150 -lanes process,network,recover,member` | 247,594; 48,127 | passed: 12 recoveries |
| C5 | 5bf0db8 | as C2, with the files kept true | 143,827; 35,304 | passed: 14 old and 9 empty disks |
| C6 | 58329cb | `-seed 410016 -voters 5 -readers 1 -rounds 4 -jump -flush -rate 60 -long 3m` | 120,475; 31,318 | passed: a pause and a cut of 3 minutes, and a clock that steps |
| S | 6f64c07 | all ten cases | | passed |
| F | 0095dd1 | P68: see below | 2,000 keys, four times | passed |
| D1 | 55d5b1f | P19: V with `--seed 410009 --duration 100s --load 300 --rate 600 --readers 0 --clock-daemon`, and pauses, pins, cut links and delays | 55,540; 18,680 | passed, but it did not note whether the nodes saw the daemon fail |
| D2 | 4ab2bd1 | the same with `--seed 410011 --duration 55s` | 31,157; 10,611 | passed, and the nodes reported each failure |
| A1 | 5bf0db8 | `go test ./internal/lab/abuse -abuse 5s` | | **failed** in 3 rows of 63: the two above, and `token-flood`, which 5 s were too short to fill |
| A2 | 13ea28b | those three rows with `-abuse 15s` | | passed |

B2's faults were `pins,long-pipelines,grow,old-disk-all,ghost,kill-all,replace,backup,pause-leader,leaders-in-turn,drip-leader,flap,crash-loop,roll-bound,outvote-clocks,move-leader,import,overload,recover`.
B4's were `pause-leader,kill-region,pause-region,empty-disks,grow,old-disk-all,storm,terminate,cut-minority,recover,fail-disks,ghost,pause-leader`.
B5's were `pins,import,pause-leader,grow,leaders-in-turn,old-disk-all,terminate,ghost,kill-all,storm,move-leader,recover,backup`.
The two runs on 580e070 are under [Changes to the checkers](#changes-to-the-checkers).

In F, clusters of b12bfda and of 580e070 were stopped, once cleanly and once by a crash, and started on the new binary. Keys, a token, a lifetime and the stream were all there.
The old binaries then refused the folders, and the new one refused a folder marked as format 5. No byte of a folder changed in a refusal.

In D1 and D2, a real chronyd that all nodes shared was frozen, killed, and left without its source, in turn.

## The promises

| | |
|---|---|
| broke | P49 and P50 (since fixed), P54 and P76, as above |
| held, and had been broken | P3, P4, P8, P11, P12, P14, P21 and P77 |
| held, and had never been checked | P19 and P68 |
| held | P1, P5 to P7, P9, P10, P13, P15 to P18, P20, P22 to P24, P26 to P34, P36 to P48, P51 to P53, P55, P57, P59, P60, P62 to P67, and P69 to P75 |
| held in the part that was checked | P2, P25, P35, P56, P58 and P61 |
| not checked | Loss of power (P2). Data that was set aside (P61). An interrupted `restore` (P58). Sentinel clients other than go-redis (P35). `OOM` from full disks (P25). Two processes under one name. Clusters of seven voters or twenty nodes, and so most of P56. Real packet loss and narrow links. |

"Held" means only that these runs showed no breach. They did not try the open bugs in the README's known issues, which break their promises whatever is said here.

## Changes to the checkers

**Stricter.**
- `blackbox` now orders every write after the one before it in the log. Its clients ask `KEYS`, `SCAN` and `DBSIZE`, also of keys that are deleted, and each answer gets a place in that order.
  On 580e070, `-seed 410007 -rate 100 -faults pins,long-pipelines` now fails 49 of its 20,250 checks of order. Two records in its tests demanded that the old order pass, and now must fail.
- `perch verify` does the same with `history.Prefixes`, within each window of keys and between them. Built on 580e070, it fails promise 2 with the flags of V0, and passes promise 3 as before.
- Each has doctored records in its tests for `KEYS`, `SCAN` and `DBSIZE`. Both ask `DBSIZE` only of a cluster that began empty.
- C holds writes to the log's order, and `KEYS` and `DBSIZE` to that order. All three of its `MISS` lines are failures. Its disk lane may make any minority of disks old. It still notices all ten ways of doctoring a record.

**Adapted to changes that are deliberate and documented.**
- `blackbox` and C listed spare and removed nodes as voters in every node's file. They now keep `voter` true, as docs/operations.md asks. C may also restart a node that asks for its file to be corrected, if that file was wrong.
- C passes `--allow-region-majority`. `blackbox` needs no such consent, since its spare nodes have regions of their own.
- C accepts a tab after `TRYAGAIN` from go-redis alone, and demands that such a write had no effect.

**A fault of the harness.** In B2 a `FLUSHALL` of its own came between the two runs of an import, which then refused to go on, as docs/import.md says. With `-mix flushes`, `blackbox` now starts such an import again.

## The demonstrations and new seeds, afterwards

The 53 demonstrations of bugs in 580e070 ran once each. The seven that measure time ran one at a time on eight cores of their own, at 9b7ca82, and the others at 195a194. Those two commits differ only in tests and documents.

48 were quiet. One of them is `packet-loss-breaks-promise-5`, which is a matter of chance and is still open. These five were not:

| | |
|---|---|
| `large-value-breaks-promise-5` | It is still open. Writes resumed after 1,602 ms. |
| `takeover-with-a-second-sick-voter` | It is still open. On `wide`, three trials of five took over 1 s. |
| `restart-with-a-voter-down-stops-all` | It is still open. |
| `late-promises-undo-a-write` | Its script no longer reaches the race. [The adapted copy](../bugs/late-promises-undo-a-write.md) passes, and a second reader found it as strict. |
| `removed-tests` | It does not compile, because its tests are back in the project under the same names. They pass. |

At 9b7ca82, these passed from seed 27010001 on: 3,000 `TestSeeds`, 1,500 each of `TestMinoritySeeds`, `TestRecoverySeeds` and `TestEpisodes`, and 1,000 `TestLossyRecoverySeeds`.

# The seventeenth check from outside

This checks 3df6f933 with the recorder of the review of c38c3840, extended anew by someone who wrote none of Perch. So it lacks some faults of [the last checks](testing-c49dba51.md#the-record). Every node and edge was its own process. Most runs shared four cores with another, at 0.35 to 0.4 of the recorder's full rate.

**The check did not pass: 9 of its 24 runs failed.** No run had a lost acknowledged write, a stale read or a fork. Seven failed by two bugs of blocking pops:
[A, a pop in doubt repeated its pipeline](../bugs/pop-in-doubt-repeats-its-pipeline.md), and [B, a pop behind a refusal hung](../bugs/pop-behind-a-refusal-hangs-its-connection.md). The judge was loosened after the other two.
It was not repeated on the final code of 918943ab before that was released.

## What the recorder gained

- **Load:** go-redis in Sentinel mode, and with its defaults at an edge; stalled pipelines; `CLIENT TRACKING`; a second user; pipelines of pops; tokens that are repeated until they expire.
- **Faults and tools:** clean stops, `perch master home`, full disks, imports of files, backups that are restored and compared, and a rolling upgrade.
- **Checks:** of popped elements, overdue keys, tracking, users, clean stops, imports and backups. The judge noticed all 31 planted faults, before change e below. None of those is for clean stops.

It lacks ioredis, node-redis, redis-py, rueidis, `XREAD $`, `import --from`, scheduled backups, power cuts, bad clocks, TLS to an edge, and scans of several steps.

## The runs

From run 7 on, go-redis's pipelines have pops. Runs 20 to 24 had the final judge. Up to 0.24% of edges' replies took over 3 s.

| | run | commands | entries | verdict |
|---|---|---|---|---|
| 1 | the unchanged recorder | 604,502 | 18,695 | passed |
| 2 | all kinds | 278,590 | 10,082 | passed |
| 3 | clean stops | 530,294 | 14,741 | passed |
| 4 | upgrade from c38c3840, to level 2 | 453,435 | 16,129 | passed |
| 5 | full disks | 429,816 | 8,438 | passed |
| 6 | recoveries, with TLS | 297,160 | 11,998 | passed |
| 7 | full disks | 280,560 | 8,119 | **Failed:** A, B, and changes b and g |
| 8 | tokens, with an edge cut off for 165 s | 654,459 | 21,591 | **Failed:** 214 closed connections, of which 8 were read (change c) |
| 9 | recoveries, with TLS | 209,224 | 10,622 | **Failed:** six repeats, five by A and one of change g |
| 10 | changes of members | 141,408 | 8,296 | passed |
| 11 | all kinds | 258,253 | 10,067 | passed |
| 12 | upgrade | 366,155 | 15,795 | passed |
| 13 | notices | 257,511 | 10,660 | passed |
| 14 | clean stops | 386,109 | 10,711 | passed |
| 15 | full disks | 357,878 | 9,197 | passed |
| 16 | tokens; 18 copies were too old | 700,602 | 21,443 | passed |
| 17 | recoveries, with TLS | 363,460 | 10,375 | **Failed:** three repeats by A |
| 18 | clean stops, with TLS and stalls of 2.8 s | 599,956 | 21,566 | **Failed:** one closed connection (change e) |
| 19 | five voters, 1% loss | 344,305 | 11,962 | **Failed:** five repeats and a lost element, by A |
| 20 | all kinds | 232,124 | 9,804 | **Failed:** three repeats and a lost element, by A |
| 21 | upgrade | 349,737 | 14,845 | **Failed:** three repeats by A |
| 22 | clean stops | 385,086 | 10,673 | passed |
| 23 | notices | 219,791 | 10,419 | **Failed:** B |
| 24 | changes of members | 317,249 | 9,270 | passed |

c38c3840 failed all three of its runs, as it should. Each had over 100 overdue keys and 5 to 9 faults of tracking. Two had closed connections and lost elements, and one had repeated writes.

Other testers ran the recorder too:

| run | commit | verdict |
|---|---|---|
| No clock bound, with flushes | 3df6f933 | passed |
| Recoveries | 3df6f933 | passed |
| Beyond memory, with large values | 3df6f933 | **Failed:** two blocking pops at an edge had no reply in 12 s. Not traced. |
| Notices and changes of members | 3df6f933 | **Failed:** one such pop |
| A sole voter | 3df6f933 | No verdict: the recorder panics with one region. |
| Five voters, mixed with c38c3840 | a6762a81 | **Failed** the checks of popped elements (1), overdue keys (306) and tracking (4), which c38c3840 alone fails too. Not traced one by one. |

## How the check was loosened

A second reader judged each change from the tester's report and the manual, and did not read the judge's code.

| | change | second reader |
|---|---|---|
| a | A blocking pop at an edge has 100 s for its reply, in place of 12. It still has only 12 s in which that edge takes others' writes. | Accepted. The manual says that a pop in doubt outwaits an outage. |
| b | On disks below half of their headroom, a read that names a due key need not fit the log. That excused 219 and 327 reads. | Only the due key should be excused, and not the whole read. |
| c | An edge that is cut off from every node may close a new connection, after saying so. | **Not as strict.** It is safe, since nothing has run. The manual did not say it then. |
| d | go-redis may repeat a write if its edge crashed, or a freeze took it past 3 s. | Accepted as a known limit, for the new load only. It does excuse real repeats. |
| e | A closed connection is excused if it was opened before an edge's restart ended, in place of within 8 s of it. | Accepted. |
| f | In an upgrade, four of the new checks start only after `perch upgrade`. | Accepted. Mixed clusters get no cover from those. |
| g | go-redis sends no pop without a write before it. | **It changes the workload after a failure.** Those are [real losses](../bugs/pop-in-doubt-loses-its-element.md), and lone pops are now untested. |

One check is stricter: the panic of an empty node is excused only in an earlier release.

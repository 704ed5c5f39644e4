# The twentieth check from outside

Someone who wrote none of them attacked horizons (R32), the link (R36), the feeds and the tolerance of shared noise, on real processes.

**While clocks kept their bound, no answer was wrong.** In 18 records of 11 million commands, no acknowledged write was lost or repeated, no log forked, and no read was stale or out of its connection's order. The last four were at 3f476709.

## What failed

| what | how often | a24aee12 | now |
|---|---|---|---|
| Reads that were forwarded to another region took up to 1.2 s at 5% loss, and 1.5 s at 10%. They shared one TCP stream. | 2 of 2 runs | under 250 ms, but 560 once | Mended in 9ed6cff3: under 160 ms, on a round trip of 140 |
| A timed node that renews its lease but gets no log holds all its reads, cold ones too, for 0.8 to 1.3 s. A healthy neighbour could have answered. The test dropped its packets of over 900 bytes. | 7 of 7 | That node answers, but reads of hot keys wait 1.0 to 1.2 s in every other region. | **Open.** It could forward once its horizons are far behind and a neighbour's are not. |
| Where such a node had no neighbour, it sometimes went on to refuse reads after 2 s each, until the fault ended. The likely cause is a reply that was too large to pass, which blocks its lane. | 2 of 4 | not seen in one run | Not traced |
| With a bound of 1 ms and two clocks 1.8 ms apart, about one read in 2,000 missed an acknowledged write. With the clocks 1 ms apart, none did. | 2 of 2 | the same | [The journal](../bugs/unseen-bad-clock-gives-stale-reads.md) knew that. The guarantees denied it, and now state it. |
| An edge took over 3 s for up to 0.4% of commands, and refused some. Those looked at were reads on one shared connection, behind forwarded reads and scans. | 7 of 18 records | In a run side by side, 17 were late and 311 refused, against none. | Open, as before |

Also seen:

- Amid shared hiccups, writes resumed up to 979 ms after the leader paused. At round trips of 200 ms that took 785 to 910 ms, against about 630 at a24aee12. So little of promise 5's second is left.
- A read took 1.14 s, once, when its region's round trips rose from 120 to 380 ms.
- After all clocks are set back by 1 s, most nodes still called theirs bad when the run ended, 7 to 20 s later. So it is at a24aee12.

## The promises

Besides [the five](../../docs/guarantees.md#the-five-promises), and those of [the last check](outside-check-19.md#the-promises):

| promise | checked by |
|---|---|
| Horizons hide no acknowledged write that has no stop time, whatever the clocks. | The trials below |
| They hide one that has a stop time only if two clocks are wrong together. | The same |
| A cache's sub-lease ends with the horizons. | Records with frozen and cut-off edges and Go clients, on right clocks |
| A stopped node costs other regions' reads nothing. | Freezes, kills and cuts among 22 nodes, with readers that feed readers. No read at a running node took over 230 ms, on starved cores. |
| Forwarded reads keep their connection's order, also when their responder stops. | Records with pinned ranges, and pipelines over two keys that are always equal |
| A forwarded read shows a user only its keys. | A pipeline that changes its user, with scripts and transactions that reach for undeclared keys |
| A reply over the link counts only if it is of the asker's era and log. | Records with forced recoveries and old disks. No two sides served at once. |
| Old and new nodes work together, and the level rises under load. | Two records |
| The bound may change by a rolling restart. | From 2 ms to 10, 1, none and 2, while a reader kept going deaf |

## Wrong clocks

Lopsided links hide an error of 25 or 30 ms, against a bound of 2. The leader's link to the holder is cut, and each other voter's just as that voter gets the writes. So the holder reads on for as long as any can without them. Each reply, also to a repeat under `ONCE`, is followed at once by a read there.

| wrong | stop time | reads | missed a shown write | missed an acknowledged one |
|---|---|---|---|---|
| The holder's region slow, and another fast | no | 199 | 23 | 0 |
| The holder's region | yes | 231 | 10 | 0 |
| A holder that is alone in its region | yes | 275 | 15 | 0 |

That is what [the guarantees](../../docs/guarantees.md#what-cannot-be-noticed) say. For a write without a stop time, the disagreement of two reads is new with horizons.
With no cut at all, such a region misses acknowledged writes that have stop times, as it does at a24aee12.

## The records

The judge was adapted again, by steps 1 to 5 of [the last check](outside-check-19.md#the-method), and has that check's slack. It excuses any refusal, a broken connection to a node, a closed subscriber, and a connection whose edge has restarted since its last reply. Before the upgrade, a key may end 250 ms from its deadline. A TTL must count from between sending and reply, and did.

It noticed all 26 spoilings of a record. A build whose holders read 100 ms beyond their horizons gave 174 stale reads in 74 s.

*Brief* faults last 60 to 450 ms, so that horizons alone release writes: a node freezes or goes deaf or mute, a region goes deaf, the leader reaches only some, or a node's links slow down. All records but the first and third have them. The bound is 2 ms unless stated. Two or three clusters shared four cores of a busy machine, so times only advise.

| run | commit | thousands of commands | share of time timed | result |
|---|---|---|---|---|
| Five voters: kills, cuts, edges | b09ed83d | 961 | | Passed |
| Five voters: roster, edges | 19c81bfa | 438 | 97% | Passed |
| A pinned range, no faults | 19c81bfa | 506 | | Passed |
| A range pinned to one reader | 19c81bfa | 442 | | Passed |
| Mixed with a24aee12, then the upgrade | 19c81bfa | 1,014 | 36% | **Failed** on a closed connection. Its edge had restarted since its last reply, and the judge still lacked that excuse. |
| TLS, changes of members | 19c81bfa | 442 | 80% | Passed |
| Steps of 60 ms and 1 s, and drifts | 19c81bfa | 495 | 56% | Passed, with a slack of 1 s for deadlines |
| Notices | 19c81bfa | 947 | 95% | Passed |
| Recoveries of five voters | 19c81bfa | 768 | 81% | Passed |
| Bound of 20 ms, old disks | 19c81bfa | 890 | 54% | Passed |
| The race detector, pinned ranges, large values | 60c5457a | 110 | 80% | Passed, with no race |
| TLS, 1% loss, pinned ranges, large values | 9ed6cff3 | 464 | 62% | Passed |
| Five voters, 0.5% loss, kills, cuts, edges | 652165e3 | 510 | 84% | Passed |
| Shared hiccups, kills, edges | 652165e3 | 249 | 89% | Passed |
| Five voters, old and empty disks, kills, cuts, edges | 3f476709 | 391 | 71% | Passed |
| Mixed, then the upgrade | 3f476709 | 861 | 24% | Passed |
| Hiccups, TLS, members, 1% loss, pinned ranges | 3f476709 | 631 | 39% | Passed |
| Regional keys, recoveries | 3f476709 | 812 | 69% | Passed |

The first rolling change of the bound failed by its own fault: it kept clocks 1.8 ms apart under a bound of 1 ms. That is how the fourth failure above was found. With clocks that keep every bound it passed.

## Not tried

Time daemons. Shares. Caches, or a takeover, under a hidden clock error. A drift that begins while a node is timed. Two sides of a fork that both serve. Two processes of one name. Power cuts. Seven voters. More than 200 writes a second, and so the allowance for haste.

One lead from reading: after a start or a snapshot, `Tracker.IsProved` holds back the slots that are in doubt, but not later ones. So a later write's reply does not vouch for them. That needs a wrong clock too, and a repeat under `ONCE` has a proof of its own.

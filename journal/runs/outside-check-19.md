# The nineteenth check from outside

Someone who wrote none of the changes since a24aee12 recorded clients under load and faults, and judged the records.

The product's code is the same at bc7234a4, its last change, and at 635237ab, where the last runs were.

**The check did not pass in full.** In 24 records of 9 million commands, no acknowledged write was lost or repeated, and no log forked. No read missed a write, but for a void run that is listed below. These failed. The first two were [mended later](../closed-time.md#slow-readings-of-the-clocks):

- **An `MGET` showed a key 196 ms after its logged deadline,** once, at level 4. [The manual](../../docs/commands.md#expiry) has no such exception. Its node had just regained a majority, and the write that set the key was still unanswered.
  The likely cause is that a node with only slow readings of the voters' clocks dates its reads early (`Dating.NotTooLate`). One trial with a slow link did not repeat it.
- **A TTL can count from after its reply,** so a key is found more than its TTL after that. Eleven records showed it, by up to 249 ms. With exact clocks and a slow link that heals, it was 227 ms, and 266 at a24aee12.
  The manual now states the exception, which is a weaker promise. Its first bound, 1 s after the sending, failed in a later record. The judge now allows 1 s after the reply.
- **Once, an emptied voter was not back in 90 s.** Its snapshot of 120 MiB crawled, and began again twice, while two records and other clusters shared four cores. It finished when the load ended. The cause was not traced.
- **Two blocking pops at edges went unanswered for 12 s,** amid kills and an outage, outside the excuse below. The one that had taken an element was put back.

## The promises

Besides [the five](../../docs/guarantees.md#the-five-promises):

| about | promise | checked |
|---|---|---|
| Closed time | No command that is sent after a deadline finds the key, and none misses it before. Keys that are due by one time end together, and for good. A TTL counts from between sending and reply. | Yes, at nodes and caches |
| Putting back | A pop that got `UNKNOWN` is undone, once, unless it had its own token. | Yes, but no popped key had a TTL |
| Watches | A watched transaction runs only if its keys are unchanged, also under a `w:` token. | Yes, but not a library's unnoticed reconnect |
| Pipelines | An edge answers a pipeline that has written before its client's time-out. | No: these clients state none. Only the order of refusals. |
| Logins | Under TLS, clients prove the password, and send it to old nodes only if told to. | Only that they log in |
| Client witnesses | An edge or Go client uses no node that lacks writes which it knows of. | Only with a minority of old disks |
| Level 4 | New and old nodes work together until `perch upgrade`. | Yes |

## The method

Nodes, edges and clients are separate processes, in regions up to 110 ms apart one way. Kills, pauses, cuts, loss, old and empty disks and changes of the roster overlap. The judge replays the log on Valkey, and asks whether every reply fits that order in real time.

The authors of put-backs and of closed time had each adapted the judge. Both adaptations were too kind, and were tightened:

| it allowed | it now demands |
|---|---|
| A key could end 250 ms from its deadline. | 3 ms, plus the offset that the nodes' clocks were given. |
| A write could revive a key that a read had missed. | The closed time is below the deadline of every key that a later write or watch finds. |
| Entries' times were taken on trust, and writes could find due keys. | Both are checked against the sending and the reply. |
| Any read could miss a key before its `EXPIRED` below level 4. | Only a scan may, [as designed](../bugs/scan-lists-a-key-that-fell-due-meanwhile.md). |
| A put-back needed only words from the reply of a like pop. | It undoes one pop whose reply nobody got: the same key, end, order and score. |

To redo this:

1. Replay twice. The first pass gives each key's deadline after each entry. The second asks each read again for each deadline among its keys, with the keys that are due by then moved away.
2. Explain a read by a position and a closed time. Neither may fall in real time. The closed time lies between the read's sending and its reply, give or take the slack.
3. Go through the log backwards, and keep the least deadline of the keys that each write names or watches and finds alive. A read's closed time must be below that, at its position.
4. Derive from each pop's reply the push that undoes it. Pair each `putback:` entry with one such pop since the last `FLUSHALL`, which has a sending in doubt, no token, and a reply that no client got.
5. For mixed releases, form the cluster of old nodes only. Before the last two rounds, restart all with the new release and run `perch upgrade`. Edges stay mixed.

Runs marked *TTL* also give TTLs of 50 to 1,250 ms to keys that are read thousands of times a second.

The judge noticed all 36 spoilings of a record, of which 11 are new. That was before the bound on TTLs changed and the third excuse was added. An earlier "key that ended 1,468 ms early" came from the old judge, which took one nil for proof of every entry up to that key's `EXPIRED`.

**It excuses** any refusal, a broken connection to a node, and a closed subscriber. Where a24aee12 may have answered, a key may be shown 250 ms late.
Two excuses are new, follow [the manual](../../docs/clients.md#the-edge), and were read by someone else. An edge may hold a blocking pop while all its writes fail, as one held a `BLMOVE` for 12 s. And it may turn away a new connection while it says that it reaches no node.
A third was read by someone else only afterwards, who accepts it: a connection may be found closed if its edge was restarted since its last reply. The judge used to look back only 8 s.

## The runs

Mostly two records shared four cores, on a machine with a load of 40 to 145. So misses of time only advise. An edge took over 3 s for at most 0.6% of commands, and writes resumed within 885 ms of each timed pause of the leader.

*Late start* is a TTL that counted from after its reply.

| run | commit | thousands of commands | faults | result |
|---|---|---|---|---|
| Default | 35b5cab9 | 428 | 116 | A late start |
| Five voters, bound of 2 ms, 1% loss, TTL | 35b5cab9 | 343 | 90 | Passed |
| Regional keys, TTL | 35b5cab9 | 578 | 92 | Passed, but notices stayed off |
| Mixed with a24aee12, TTL | 35b5cab9 | 888 | 138 | Void. It failed on late keys, and on order and staleness around them. It was formed over mixed nodes, which leaves level 0. |
| No clock bound, TTL | 9b25a4b0 | 213 | 104 | Nine new connections were turned away after all nodes were killed. Passed with that excuse. |
| TLS, changes of members | 9b25a4b0 | 205 | 82 | A late start |
| Recoveries | 9b25a4b0 | 167 | 41 | Passed |
| Large values, reads from the disk | 9b25a4b0 | 122 | 20 | **The voter that was not back** |
| Notices, TTL | 6bc52514 | 396 | 25 | Passed |
| Mixed from level 3, then the upgrade under load, TTL | 6bc52514 | 573 | 130 | Three scans missed due keys at level 3. Passed once the judge allowed that. |
| The same, with TLS | 6bc52514 | 350 | 85 | Two such scans. Passed likewise. |
| Large values, with the seed that had failed | eb852c80 | 441 | 81 | Passed. Snapshots took 5 to 28 s. Beside it, in a run that was not judged, those of a24aee12 took 5 to 42 s. |
| Regional keys with kills, TTL | eb852c80 | 440 | 40 | A late start, **3.9 s after its sending.** No notices were seen. |
| Notices, TTL | 3fdc81b4 | 254 | 46 | Passed |
| Recoveries of five voters, bound of 2 ms, TTL | 3fdc81b4 | 508 | 47 | A late start |
| Default | 3fdc81b4 | 270 | 110 | **The key that was shown late,** and two late starts |
| Mixed, then the upgrade, TTL | 3fdc81b4 | 307 | 124 | A late start |
| Notices, TTL | 3fdc81b4 | 296 | 40 | Two late starts |
| TLS, changes of members, TTL | 3fdc81b4 | 198 | 78 | Two late starts |
| Large values | 3fdc81b4 | 275 | 85 | **The two pops,** and a connection that had outlived its edge |
| Default | 635237ab | 416 | 104 | Five late starts |
| Mixed, then the upgrade, TTL | 635237ab | 556 | 131 | Two late starts. A connection had outlived its edge, which the third excuse covers. |
| Regional keys, TTL | 635237ab | 405 | 45 | Passed, but notices stayed off |
| Notices, TTL | 635237ab | 369 | 13 | A late start. Only a few dozen writes were announced. |

Two more runs on 3fdc81b4 were stopped unjudged, to make room for the last four.

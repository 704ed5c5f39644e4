# The nineteenth check from outside

Someone who wrote none of the changes since a24aee12 recorded clients under load and faults, and judged the records.

**No run lost an acknowledged write, forked, repeated a write or gave a stale read.** Two things failed:

- **A TTL can count from after its reply,** so a key is found more than its TTL after that. Four records showed it, by 32 to 155 ms. With exact clocks and a slow link that heals, it was 227 ms, and 266 at a24aee12.
  The behaviour is unchanged. [The manual](../../docs/commands.md#expiry) now states the exception, which is a weaker promise. Its first bound, 1 s after the sending, failed in a later record.
- **Once, an emptied voter was not back in 90 s.** Its snapshot of 120 MiB crawled, and began again twice, while two records and other clusters shared four cores. It finished when the load ended. The cause was not traced.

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

It notices all 36 spoilings of a record, of which 11 are new. An earlier "key that ended 1,468 ms early" came from the old judge, which took one nil for proof of every entry up to that key's `EXPIRED`.

**It excuses** any refusal, a broken connection to a node, and a closed subscriber. Where a24aee12 may have answered, a key may be shown 250 ms late.
Two excuses are new, follow [the manual](../../docs/clients.md#the-edge), and were read by someone else. An edge may hold a blocking pop while all its writes fail, as one held a `BLMOVE` for 12 s. And it may turn away a new connection while it says that it reaches no node.

## The runs

Mostly two records shared four cores, on a machine with a load of 70 to 145. So misses of time only advise. An edge took over 3 s for at most 0.6% of commands, and writes resumed within 885 ms of each timed pause of the leader.

| run | commit | thousands of commands | faults | result |
|---|---|---|---|---|
| Default | 35b5cab9 | 428 | 116 | **One TTL from after its reply** |
| Five voters, bound of 2 ms, 1% loss | 35b5cab9 | 343 | 90 | Passed |
| No clock bound | 9b25a4b0 | 213 | 104 | Nine new connections were turned away after all nodes were killed. Passed with that excuse. |
| TLS, changes of members | 9b25a4b0 | 205 | 82 | **One TTL from after its reply** |
| Recoveries | 9b25a4b0 | 167 | 41 | Passed |
| Large values, reads from the disk | 9b25a4b0 | 122 | 20 | **The voter that was not back** |
| The same seed | eb852c80 | 441 | 81 | Passed. Snapshots took 5 to 28 s. Beside it, those of a24aee12 took 5 to 42 s. |
| Regional keys | 35b5cab9 | 578 | 92 | Passed, but notices stayed off |
| The same, lighter | 6bc52514 | 396 | 25 | Passed, with notices |
| The same, with kills | eb852c80 | 440 | 40 | **One TTL from after its reply.** No notices were seen. |
| Mixed with a24aee12 | 35b5cab9 | 888 | 138 | Void: it failed the checks of TTLs and order, but had been formed over mixed nodes, which leaves level 0. |
| Mixed from level 3, then `perch upgrade` under load | 6bc52514 | 573 | 130 | Three scans missed due keys at level 3. Passed once the judge allowed that. |
| The same, with TLS | 6bc52514 | 350 | 85 | Two such scans. Passed likewise. |

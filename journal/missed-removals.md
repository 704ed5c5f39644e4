# A node that has missed a removal

**The problem.** A node that was cut off or down during a removal [gave the removed key all its data](bugs/node-that-is-behind-trusts-a-removed-key.md).
That page argued that no rule at the node can help, since it must serve a restart or a recovery. But both of those need a majority of the voters in reach, and one of any majority knows of the removal.

**The rule.** A node gives its log or a snapshot only if a majority of its voters has answered it in the last 5 s, none with later members than it has. A node that a recovery has sealed is exempt, and [a process that has joined](bugs/survivors-do-not-share-their-log.md) still gets the log.
Every answer to a renewal already carried the version of the members, and even an empty voter answers. So there is no new message, and no feature level.

| option | outcome |
|---|---|
| Give only while leased. | Nobody has a lease in a restart, so it needs an exception for that, which a thief could claim. |
| Go by who is heard just now. | A takeover or a short cut would also stop the log. And a node that wakes from a pause hears old messages. An answer is dated by its question, on the monotonic clock. |
| Count no answer that the asker has passed on. | Not built. Nothing authenticates a relayed message, so a thief with its own program can forge a majority's answers. But it can then forge a lease too, and read each key. To stop that, a node with one link left could neither lead nor answer. |
| Tell peers of the refusal by a flag. | All 32 flags are taken. A node that needs a snapshot now prefers a source that the log is reaching, and leaves one that refuses. |
| Have `member remove` fail until all have seen it. | To replace two dead voters, one must be removed while the other is down. It names them, and succeeds. |

**A wrong guess stopped restarts.** At first a voter with later members never vouched. But an answer counts a change that is only received. In seed 50 of `TestSeeds`, all nodes restarted, and a reader had the most of the chosen log.
The voters waited for that, and the reader waited for a change that only a leader could bring. The scenarios and 40 seeds had passed.
So later members now count only at a voter that a leader's log is reaching. With a leader, every voter is fed by it, and all others prefer a source that it reaches. Without one, any majority in reach will do. Neither case can wait in a circle.

**A second wrong guess: that a source which the log reaches is vouched for.** In seed 45 of `TestSeedsWithNotices`, a voter was removed just before a restart, ran on, and followed the leader.
No majority answered it, so it refused its snapshot to the nearest voter, which the restart needed. A node gave up a source only after 30 s. Now, after a transfer that has brought nothing, it tries every other source first.
A short time-out was the other option. It would also have left a near source that is only busy with another transfer.

A transfer that has begun goes on, unless its receiver is shut out. That receiver was a member when it began.

**What stays** is in [the guarantees](../docs/guarantees.md#what-no-system-can-avoid): the first 5 s, a time without a leader, a thief that completes an old majority, and one that forges the voters' answers.

## The backups as a witness

Old disks show a whole, valid past. The backups' location is not rolled back with them, and its heartbeat names a chosen slot. A voter that finds that slot nowhere in reach stays out of a restart, as it does for its other doubts. `perch recover` asks, and fails under `--yes`.

- **A wrong guess.** We first counted the slot as in reach if any peer held it. In half of the simulator's seeds a returning reader held it without knowing it to be chosen. The voters restarted, and wrote over it. Now a reader counts only for what it knows to be chosen.
- **A location that hangs** delays a restart by 5 s at most. To wait for ever would make the cluster depend on its backups.
- **A heartbeat of another era is ignored,** unless the node is in the first. It has only the era's tag, which has no order, and it may be from before a recovery whose loss was accepted.
- **The heartbeat is not signed.** Whoever can write to the location can hold up a restart until `perch recover`. They can delete the backups too.

It covers what was written over `log_every` before. It decides nothing about forks: it only keeps a side from starting.

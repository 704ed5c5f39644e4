# Naming each region's master

## The problem

go-redis, node-redis and ioredis hang up when they hear of a new master, and send their unanswered writes again. Up to 4277865 a master claimed its region in gossip, and each sentinel
[worked the master out for itself](sentinel.md). A sentinel that was cut off had to guess, and correcting a guess was a change of master with no handover. Four batches of patches added timers for each
such case, and still left [three](bugs/late-news-repeats-go-redis-writes.md) [open](bugs/lost-majority-shuffles-masters.md) [bugs](bugs/healed-sentinel-corrects-its-guess.md), and [a sentinel that named a dead master](bugs/cut-off-sentinel-names-a-dead-master.md).

That page rejected the log, because it "needs a majority just when one may be missing". That was the wrong guess. Without a majority no write succeeds, so there is nothing to gain from moving a client.

## The rule (R22)

The state has a record with one seat for each region. Each change states the term that it replaces. Every node reads the record linearizably ten times a second, and goes by a read for 1 s from when it began.
`protocol/master` has the rule and its argument.

| seat | sentinels | its node |
|---|---|---|
| seated | name it | starts writes |
| closing | hold their answers back | brings its connections [to a lull](closing-a-connection.md), and names a successor after at least 2 s |
| vacant | hold their answers back | starts no write that a stock client would resend, and may reclaim the seat. A successor takes it after 3.8 s. |

The leader makes a seat vacant after 1.5 s in which it could read the record and the master was not heard to keep it. The 3.8 s are 1 s for the master's last read, 2.5 s for its last write's answer, and 0.3 s for that answer's way.

## Options

The first design went by leases. It was argued, and not built.

| first design | what was built | why |
|---|---|---|
| A master refuses writes after 0.7 s without a lease. | It needs a recent linearizable read. | A node without a lease can still read through its peers, so its plain clients go on. And the argument rests on one fact. |
| The vacancy is released like a write to all keys. | It is a write to one reserved key. | A write to all keys would hold every read in the cluster at each failure. A node that does not respond for the key forwards its read. |
| Vacate after 2 s, and wait 5 s more. | 1.5 s and 3.8 s. | The master answers `UNKNOWN` after 2.5 s while it has no permit. |
| A crash waits like any failure. | A successor that has seen the process die waits 0.3 s. | A dead process answers nothing more. See below. |
| A master with a lease moves only at its stop, its removal or `perch master home`. | It also hands back by itself, if no connection without a name has written there since it stood in. | Named connections are closed, which is safe whatever they hear. Otherwise every restart would need an operator. |

A review of the first design found that a master could reclaim just before the vacancy, be cut off again, and answer its last write after the successor was named. Terms and the wait from the *seen* vacancy cover that.
A stand-in server for it made 20 planned moves under unnamed go-redis 8 and 9, ioredis and node-redis. None of 17,239 writes ran twice with its wait of 3 s, and 223 did without.

Also rejected: if each sentinel names itself, node-redis leaves a healthy master when an earlier sentinel returns. Passing sockets to a new process carries no TLS state and survives no reboot. A resent `INCR` looks like a new one.

**Telling death from a partition.** The old probe took a refused connection for death. A firewall that rejects gives the same, while the clients still reach the master. The successor now keeps an idle connection to the master's client port,
and believes a refusal only after that was closed in order, which no firewall does. A machine that loses power closes nothing, and takes the long way.

**The record is empty until a client asks a sentinel.** So other clusters make no reads, and their nodes need no permit. The first question costs one write.

## Times

The same runs as for [closing a connection](closing-a-connection.md#options). The gap is the longest between two successful writes of one Sentinel client.

| fault | successor named, 4277865 | now | gap, 4277865 | now |
|---|---|---|---|---|
| SIGTERM | not measured | under 4.5 s | 1.1 to 2.0 s | 2.2 to 4.5 s |
| cut off from its peers | 5.2 s | 5.7 s | 5.3 to 6.0 s | 5.7 to 5.9 s |
| killed | 0.4 s | 0.9 s | 0.5 to 1.4 s | 0.9 to 1.5 s |

Removing a healthy master is handled as a failure, since it is shut out of the log at once: no write for 4.8 s, against 1.2 to 1.9 s. Stop it first.

A kill made about 20 writes apply twice, before and now.

In the simulator, `TestR22NoCutsRepeatAWrite` passed 1,500 seeds and the scenarios with a fault each 150, at 591a706. There the keeper, the record and the lull are the real code, and the sentinel, the server and the clients are models.

## What went wrong on the way

- A tester stopped a master that was cut off. It gave up on the log and closed its port with writes unanswered, so its successor took it for dead: 17 writes applied twice. It now answers them first.
- The same tester froze a third node's sentinel during a hand-back. It told its clients when it woke, after their writes had resumed: 7 applied twice. Each sentinel now lists the version that it has told.
  The hold lasts until all have, and closes its connections if one has not within 1 s.
- The tester restored a backup under other names. The record came along, and the copy's sentinel sent 90 of 90 writes to the original cluster. The record now states its cluster, and is empty in any other.
- Reads among a pipeline's writes kept their 3 s when the node gave the writes up, so go-redis 8 timed out and applied 2 writes twice. They are given up too.
- redis-py's reads at the master failed in a move, since `SENTINEL MASTERS` left the region out. It now lists a master that is closing: redis-py hangs up on no command in flight.
- go-redis 8 stayed at a master that was cut off, in two runs of about twelve. Its connections had only read, so each was to close at its first write. But the node refused those writes before they reached that check.
- A cut of 3.1 s moved the master. At the healing it could read before it had a lease, and counted the cut as time in which it had been unfit. Only time in which it can read counts now.
- A node gave up on writes after 2.4 s whenever it was not ready. That failed the first write after the restart of a sole voter, which rightly takes longer. Without Sentinel clients, the limit is now 2.85 s, and only for a node that has served.
  It exists because go-redis 8 times out after 3 s, just as the replica's own `UNKNOWN` is made.
- node-redis holds back all commands, reads too, from any event until a sentinel names a master. So a master that stops stays on the list of replicas until it has a successor.

## What no server can avoid

- **A crash, or a freeze that outlasts the client's time-out or 5 s.** The write in flight has no answer, and its second copy looks like a new write. Only a token escapes that.
- **News that is over 0.9 s late, in a hand-back, for a connection with no name.** Until it hangs up, it sends the same bytes as a plain client's. Closing it fails a plain client that never retries, and holding it for ever does too. [go-redis and node-redis are closed](closing-a-connection.md#clients-that-resend) if a sentinel has such a client.
  So its writes must run at some time, and a Sentinel client may hear just after that. The name `region=NAME` removes the assumption. The command needs every sentinel to be serving, so that none misses the news.
- **An answer that is over 1 s late.** go-redis believes what it heard last, and hangs up on the new master. No server sees when a client reads.

# Scripts in a replicated log

Decided: a script is one metered command, whose keys are known before it runs (R23). [scripts.md](scripts.md) has the choice of Lua.

## Keys that a script does not declare
Marks, audiences and the order of commands all need a write's keys when it is received. BullMQ and asynq make keys out of the ids of jobs, inside their scripts.

| option | outcome |
|---|---|
| Refuse every undeclared key. | No job queue runs. |
| Treat a script as a write to all keys. | Each would close every node's gate for a round trip. |
| Keys that share a `{tag}`. | Default BullMQ has none. |
| A prefix for each queue. | BullMQ's flows cross queues. |
| **Groups: `bull:` and `asynq:` each count as one key.** | All 120 recorded runs with undeclared keys fitted. Only reads under the prefix wait. |

The list is fixed. A list that changes in the log needs entries that state their prefixes, and reads that check both kinds of mark while it changes. Otherwise a script that was received
under the old list has writes that reads miss. A fixed list has none of that, and costs two comparisons on the read path.

The first thought was to send all of a group's keys to one range of the roster. But the planner and `perch roster pin` would then make ranges inside the prefix that did nothing, and readers there would be
forwarded for ever. So plain keys keep their own ranges, and only a script names the extra key that stands for the whole group.

Nothing loads an undeclared key ahead of its script. Each is charged as a read of the disk, and by its whole size: a `DEL` of 2,000 cold values of 1 MiB would otherwise be little work, and read 2 GiB on the loop.

## The cache
Commands on different keys run in different orders on different nodes, so an `EVALSHA` that looked at the cache as it ran would fork the data. A tie for each script would put all users of redsync in one line,
and would not order evictions. So the cache changes in `Order`, as the ticks do. That needs no ties, and stays right if commands come to run strictly in log order.

But `Order` cannot know that a command is a repeat under `ONCE`, or that its watch has failed. Commands now do run in log order, so from feature level 1 a write [changes the cache after it has run](bugs/script-flush-runs-when-it-should-not.md).

One list by age would let a program that makes a new source for each call push out everyone's scripts. Redis keeps what `SCRIPT LOAD` gave for ever, which is no bound. Here each user has a shelf for each of the two, and the fullest loses.
At first a source had one place, on the shelf of whoever sent it first. Libraries' sources are public, so a user could claim another's script and then push it out. Each user now has a copy.
To save each use would write 40 KB for each of BullMQ's calls, so a script is saved again only after an eighth of the cache has been added behind it.

A node that lacks a script may merely lag, and a client that is told `NOSCRIPT` sends `EVAL`: a write whose first reply was lost would run twice. So only the log says it. A local read that lacks its script is given up, as a read too large for its buffer is.
`SCRIPT FLUSH` is released like `FLUSHALL`, or a lagging node would run a script after the flush was acknowledged.

## A read-only script is a local read
Two things in the gate assumed that a read looks at each of its keys once, and has some:
- A read of one key is not checked for standing still, since one look is atomic. A script can look twice, and saw two values. It now pins the first.
- A read of no keys passed without a lease.

A script that is too long for its connection's reader at first took only a builder, as large reads do. But builders bound memory, and there are more of them than cores. On a node with two cores, 64 connections of
endless scripts took another user's `GET` to a median of 289 ms, and its `SET` to 580. Such scripts now take fair turns on half the cores: 0.3 and 1.8 ms. The price is for read-only scripts of over 6,000 steps:
on two cores, a loop of 10,000 sums fell from 8,350 to 3,390 a second, and its processor time rose from 225 to 342 µs. The table in [scripts.md](scripts.md#speed) is from before that.

## Allowances
Other commands get an allowance that is a true bound. No look at a script can give one.

| option | why not |
|---|---|
| Estimate each script at the most that a command may cost. | A user's window holds four of those, so a node would take four scripts in a round trip. |
| Estimate low, and always allow the most. | 10,000 scripts that turn endless once they are in the log are five minutes of every node's loop. The mutant `R23/allowance` shows it with 90. |
| Estimate by the recent peak. | A script that is costly once in a hundred runs would have the first option's speed. Reasoned, not run. |
| Estimate by four times the moving average, and allow that and a share of four commands' worth. | Built first. On an idle cluster, in pipelines of which one run in 50 made 500 `INCR`s, 14 to 19 of 20 such runs failed, every time. An average never learns them, and some clients pipeline by themselves. |
| **Allow 16 times the estimate, and estimate at least an eighth of the peak.** | None of those runs fails. A first spike of over about a millisecond, deep in a pipeline, still can. |

So what a user has in flight from one node can turn out 16 times its window, which is two seconds of the loop at most. A peak starts at half a millisecond. It is forgotten the sooner the higher it is, since only a high one holds anybody back.

From feature level 1, a script may pass its allowance while [its user's account in the log](bugs/pipelined-script-fails-on-an-idle-cluster.md) lasts. Otherwise one that outgrows it has no effect. From level 2 it is [deferred](deferred-commands.md) with the rest of its connection, and sent again with the largest allowance.
Below that, only one that is tagged or alone on its connection is sent again.

Compiling takes up to 43 ms, and nodes differ in what they have compiled. So it cannot count against the allowance. It counts toward the user's turns and debt, and a transaction is bounded by what it would cost a node that has compiled nothing.
The test of accounts found a hole there: a source that does not compile was tried again for each of 4,000 steps. Origins refuse such a source, but the log must not rely on that.

## Time, rights and the stream
- With the clocks in doubt, an origin dates a command zero unless it is known to need the time. A script's `SET lock x PX 30000` would have ended in 1970. It is undone when it uses the time.
  That alone gave a lock a hard error at a node that had just started, and spent its token. The log cannot say `TRYAGAIN`, and to refuse all scripts would stop those that need no time for as long as the clocks disagree.
  So an origin in doubt refuses a script that has a word such as `PX` or `TIME` in quotes or in its arguments. The log's guard remains for the rest, and leaves the token unused.
- `TIME` was at first the entry's date, on the guess that it could go back only by the clocks' difference. It went back by the distance to the leader: in 144 of 1,357 runs, by up to 98 ms. The usual token bucket refills twice for each
  step back, and from five regions admitted 145 where at most 92 is right. `TIME` is now the newest date of any script so far, and the same run admitted 90.
- Behind a slow link a lifetime must count from a late estimate, and a deadline be compared with an early one. A script may do both, so its entry carries the difference.
- Each node has its own file of users. So the entry carries the user's rights within the groups, and the origin checks the declared keys.
- An entry with only `EVALSHA` would leave consumers of `perch:log` unable to follow the data. With only the effects, as Redis replicates, they could not match entries to what clients sent. It has both.

## Evidence
- `TestScriptSeeds` passed 1,000 seeds, with 29 mutants for the guards. `TestOneLogHasOneResult` draws scripts that store the time, chance and undeclared keys.
- Eight offences of `lab/abuse`, for 10 s each on four busy cores: no lease lapsed, no request of the other user failed, and nodes peaked at 271 of 512 MiB.
- One item across the five regions of `perch dev`, from 300 connections in each: 75,000 attempts in 14.7 s, and exactly the 60,000 in stock were sold. With `WATCH` it had been 3.5 a second.

## `PING` inside `MULTI`
To make such commands steps in the log would put `CLIENT SETNAME` in the state machine, and `PING` in the stream. They stay at the connection, and their replies are put between the others.
`SCAN`, `KEYS`, `DBSIZE` and reads of the log run off the loop on saved state, and `FLUSHALL` cannot be undone, so those are still refused there.

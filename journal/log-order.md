# Commands run in log order, and slow ones wait outside the log

**The problem.** Released slots used to run in turns by user, so that one user's slow command held up nobody else. That needed ties, late ties, walls, scopes and chains,
and three stages for each command at three different times. A batch holds many users' commands, and cannot take turns. So released slots now run strictly in log order, in `internal/apply`.

By itself, that broke fairness. In the simulator, another user's slowest write rose from about 0.2 s to 2.1 s beside a `DEL` of 2,000 keys on disk, and to 2.6 s beside endless scripts.
Twelve tests of fairness failed. They keep their limit of 1.5 s, and pass again.

An earlier trial had run 1,500 seeds in log order without a wrong answer. It saw the same 2.1 s, and got under 0.5 s with eight loaders and gaps behind costly commands. It had no scripts.

## What each change gives by itself

The figure is another user's slowest write in the simulator, on three regions of `kestrel`, where it takes 150 to 166 ms undisturbed. "Without" has all the other changes.

| change | beside | without | with |
|---|---|---|---|
| **Loaders** read a slot's keys when it is received. Users take turns, a key each (`data/loader`). | 170 pipelined `DEL`s of ten keys, at 8 ms a read | writes time out | 310 ms |
| **Pacing.** Each origin lets a user's keys on disk go at the rate of the median node's loaders (`policy/preload`). | the same | 1,735 ms | 310 ms |
| **A request to load** goes through the log ahead of a command that reads over 64 keys. | a `DEL` of 2,000 keys, at up to 3 ms a read | 779 ms | 151 ms |
| **Expiry** is paced, and makes such requests too. | 1,700 keys that end together, at 8 ms | 1,789 ms | 151 ms |
| **Gaps** of twice the estimated time follow commands of half a millisecond or more. | pipelined `APPEND`s to 1 MiB, at three nodes | 379 ms | 170 ms |
| **Fewer rests.** The applier rests after a long command only if it was wide, or took over 50 ms. | 90 endless scripts | 1,669 ms | 868 ms |
| **A budget for scripts,** kept by the log (`kv/scriptbudget.go`). | the same | 1,332 ms | 868 ms |
| | 4,500 endless scripts | writes time out | 1,004 ms |

The design had neither pacing nor the budget. A pipeline of small commands outruns the loaders as easily as one wide command does.
And gaps go by estimates, while a script may cost 16 times its estimate or more.

## On real processes

All runs are on three cores of a machine with a load average of about 100, client included.

**Conditional writes to keys on disk,** a second. One node has 6 million keys and `--memory 256MiB`. The load is `SET … XX`, 2,048 at once. There were two runs of each, in turn.

| | 18a8f9c | log order and loaders (5b65419) | with batches too (c42279b) |
|---|---|---|---|
| files in the page cache | 33,500; 29,100 | 30,600; 33,500 | 36,900; 36,500 |
| dropped from it ten times a second | 27,900; 25,800 | 32,700; 29,600 | 36,200; 32,400 |
| a sleep of 150 µs added to each read | 16,300; 19,700 | 21,300; 20,800 | 21,900; 21,200 |

So this change gains nothing on cached files, and about 16% on slower reads. A write takes 65 to 95 µs of processor time, and in the first two rows the cores were nearly full.
The 8,000 to 10,000 a second that were once measured did not recur, even on 18a8f9c. Dropping the cache left most reads cached, so a disk that is really cold is still to be measured.

**Another user's slowest `SET`,** in `TestAbuse`, with three nodes. No request of that user failed in the first two rows.

| beside | 18a8f9c | c42279b |
|---|---|---|
| `poison-transactions` | 174, 266 ms | 286, 324 ms |
| `flushall-pipeline` | 214, 215 ms | 237, 262 ms |

| `many-keys` | runs that lost a lease | slowest `SET` |
|---|---|---|
| 18a8f9c | 2 of 8 | 405 to 525 ms |
| gaps, and rests only after 50 ms (5b65419) | 5 of 6; in the sixth, a tenth of the other user's writes were refused | 412 to 653 ms |
| rests, and no gaps | 1 of 5 | 484 to 718 ms |
| rests and gaps | 0 of 5 | 361 to 581 ms |

We had guessed that a node which is quick enough needs no rest, and the simulator agreed. That was wrong for wide writes, probably since most of their cost comes after they have run. They rest again.
Five runs do not show that [that bug](bugs/many-keys-take-leases.md) is gone, so it stays open.

## Options that we reasoned about and left

- **Gaps behind every costly command.** A cheap script's estimate is about 128,000 units, so a user would get 8,000 scripts a second. Estimates are upper bounds, so a gap also ends when the user's costly commands have run.
- **Multiplying a gap by the user's origins.** One busy origin and four idle ones would get a fifth of the rate. Each origin counts the others' commands as it sees them instead.
- **Bounding the allowances of scripts in flight.** To stay within a second, an origin could have about 50 in flight, or 200 a second between regions. Smaller allowances would fail scripts whose cost varies.
  The budget stops only a user whose scripts really have taken 750 ms more than all the time that there was.

## Costs, and what is left

- While data exceeds a leased node's memory, a write that reads over 64 keys takes a second round trip. It waits 900 ms for the loaders at most. Writes behind it wait for whatever is left.
- An origin counts the keys that are on its own disk. If it has them in memory and a peer has not, small commands are not paced.
- Commands other than scripts can still turn out costlier than estimated, by about 320 ms for each origin that they use. We measured 440 ms for the other user with one origin.
- The budget covers neither read-only scripts that go through the log, which hold up only their own node, nor scripts while the clocks are in doubt.
- A tick now counts when it is released, and not when it is chosen. While releases stall, the leader proposes it again four times a second. The copies have no effect.
- That moved the simulator's draws, and showed five faults in tests: two in comparing checkpoints from before an upgrade, a load that was never stopped, a wait for a slot of a lost log, and a node that was judged while frozen.
  Seed 3 of `TestANodeThatLosesDatagramsKeepsItsLease` also began to fail, with one stall of 441 ms at 5% loss. [All four copies of one message were lost](one-sick-node.md#four-copies-were-too-few).

# Trusting a clock

Stop times (R9) are the only place where a right answer rests on wall clocks. A review of the first release found two ways to a stale read that the documents ruled out.

## The problem
**The bound came from each node's own file.** Raising `max_clock_offset` from 10 to 80 ms by a rolling restart left one node trusting its clock by 80 while the others released by 10.
On real processes, 63 of 63 reads there were stale, and every node said `ok`. Either setting was safe when all had it.

**A clock that stepped was trusted again at once.** The node noticed the step, but kept its measurements from before it. Steps of 30 to 100 ms, too small for one exchange across an ocean to prove,
gave stale reads in most simulated trials, and for seconds on links with jitter.

The simulator saw neither. All its nodes shared one setting, its random clocks always kept the promise, and its scenarios stepped by 400 ms or more.

## The bound travels with the stamp
| option | |
|---|---|
| Agree the bound in the log | One value everywhere, but a change needs a fence like a roster change, an operator's command, and a rule for a file that disagrees. Not built. |
| Put it in the stamp, and wait for that alone | A node with a wider bound and a fast clock then releases too soon. The mutant `R9/releaser_has_a_wider_bound` is this option, and gives stale reads. |
| **Put it in the stamp; heed it only if it covers one's own bound; wait for the larger** | Chosen. It needs no agreement, and the leader's file and clock do not matter at all. |

This fixes what the promise means while files differ: two clocks are within the larger of their two bounds. The review's script now gives 0 stale reads of 40 at the mixed step.
Entries from the first release have no bound, so no read ignores them, and their results are the same.

## Any step ends trust
The review's sketch corrected the old measurements by the step. We forget them instead, and dropped the threshold: it was the bound, so any number of steps just under it went unseen.
Now whatever moves the wall clock against the monotonic one adds up, less 500 ppm for drift, and 1 ms of it is a step. A harmless step costs a second of slower hot keys.

We also considered keeping both the old and the new clock as an interval, so that a small step would cost only its size. It needs a rule for the old clock's error as it ages, and steps are rare. Not built.

Looking for relatives found four more:

| relative | guard |
|---|---|
| A step leaves the clock close to most voters, but far from one. That one should give way, but has not noticed yet. | A clock that is not yet trusted gives way to any voter that relies on its own. Grants say who does. |
| A sole voter has nobody to compare with, and trusted itself at once. Its readers needed time to notice. | A second of quarantine after a start or a step. |
| Trust began with one exchange, which jitter can put 20 ms out. | It takes six quick exchanges, or the best of ten. |
| After a step back, a mark takes effect by the monotonic clock, which may run slow. Found by reasoning. | It takes effect 500 ppm early: 0.1 ms. |

With a threshold of 1 ms, a thread that is preempted between reading the two clocks would look like a step. `clock.Now` reads again whenever they disagree.

Trust is harder to gain than to keep, on purpose. If every spoiled measurement ended it, a queue would stop the stamps just when the cluster is busiest.

## What the simulator now does
A third of the seeds draw each node's bound apart, unset included. One fault rolls a new bound through the cluster. Another steps a clock out of bounds, mostly by under 100 ms, at once or in steps of 0.9 ms.
A quarter of the seeds have a hot key and such steps throughout.

Some of those errors cannot be noticed, so the audit must excuse some reads. `internal/lab/sim/unnoticed.go` works out from the true clocks and the messages whether both nodes had the reason for trust that
[the documents](details/clocks.md#what-cannot-be-noticed) state. If so, it lets a `GET` be stale by the excess and no more, and leaves out a pipelined read or one of several keys. About 2% of reads get some allowance.
Its first version failed a correct run, since it gave a sole voter no credit.

| fix removed | seeds that fail, of 1,000 |
|---|---|
| each node uses its own bound (`R9/seeds/each_file_its_own_bound`) | 84 |
| a step forgets nothing (`R9/seeds/step_forgets_nothing`) | 17 |

With both fixes, none of 5,000 seeds gave a stale read that was not excused.

## Tests that had to change
Three tests needed a stamp from a clock that is an hour fast and does not know. They got there by steps just under the bound, which is one of the holes above. They now falsify the exchanges instead.
Another set the clocks just before its write, which now stops the stamp, so it waits two seconds. The mutants of all of them still die.

## What comes next
A time daemon that reports its own error would be another source of the same two answers: may reads ignore this stamp, and how long must its release wait? A stamp of that kind would carry no bound,
so a node that goes by `max_clock_offset` already holds its reads from receipt. Its wait for release would have to fall back to the monotonic limit. Nothing here depends on which writes are stamped.

# Replacing the leader

## The problem
Writes must resume within a second of the leader freezing, on round trips of up to 300 ms, with no timeout for an operator to set.

## Against an election timeout
Simulated; the leader is paused for 5 s; worst region and worst of 20 trials; write stall / resume in ms. The other rows force the
patience, and keep the rest of the takeover, so a real election would cost them another round trip.

    go test ./internal/lab/sim -run ExperimentPatience -experiments -v

| patience | `kestrel` | `wide` | `far` |
|---|---|---|---|
| **100 ms + 5% of the round trip, beyond when a probe is due** | 645 / 570 | 827 / 744 | 1,050 / 901 |
| one longest round trip | 792 / 721 | 1,015 / 934 | 1,234 / 1,087 |
| ten longest round trips | 3,142 / 3,067 | 3,718 / 3,632 | 3,932 / 3,787 |

On `far` the 901 ms is five one-way trips (last echo, suspicion, promise, log, reports) and 150 ms of patience and pacing.
Copilot's second leader would hide even that, but not here: the old leader is also a responder, and its lease takes about as long to run out.

## What went wrong on the way
- **Patience that widened too readily.** It doubled for every ballot that lasted under 2 s, and forming a cluster takes three. The first
  trials stalled for 900 to 2,200 ms. Ballots of a restart no longer count, and patience halves for each calm second.
- **Asking the patient.** The leader ranked its backups by health and distance. A leader that had gone deaf found nobody healthy,
  and named `apn`: write p99 340 ms instead of 276, in 7 trials of 20. It now ranks by distance alone, and each voter judges health for itself.
- **Blaming the leader for the weather.** When every delay tripled, all voters suspected it, and the takeover ran at the new delays. Now
  a probe is excused twice the time by which a majority's grants are overdue. Stall fell from 1,338 to 827 ms on `kestrel`, and from 2,365 to 1,048 on `wide`.
  On `far` it is still 2.9 s, where a write then takes 1.35 s.

## Narrow links
The simulator's links had no bandwidth, and a review that gave them some found that **one burst could stop a healthy cluster for good**. Probes wait behind the burst, so the
leader is replaced. Each ballot then sends the unchosen writes again, and each voter repeated its whole promise every round trip. Patience should have outgrown the queue, and
did not: only ballots shorter than 2 s widened it, and it halved again while a probe was still on its way.

Now a ballot counts by how long its probes came back, patience shrinks only on their evidence and may grow to 5 minutes (5 s for a leader that is silent), and repeats of a
promise are paced by its size. Simulated, five voters 100 ms apart, one seed; time from a burst at every node until a new write succeeds:

| each link | burst at each node | before | after |
|---|---|---|---|
| 4 Mbit/s | 2 MiB | never (15 minutes, 477 ballots) | 53 s |
| 16 Mbit/s | 2 MiB | never | 11 s |
| 50 Mbit/s | 2 MiB | 7 s | 2.7 s |
| 100 Mbit/s | 15 MiB | never | 13 s |
| 400 Mbit/s | 15 MiB | 2.8 s | 2.8 s |

Three real processes behind proxies of 16 Mbit/s, with 4 MiB each, took no write in 100 s before, and took one after 26 s.

That is still two or three times what the links need. The cure for the rest is not to suspect a leader for the network's queue, which nodes cannot yet tell apart from its own.

The pacing had a fault of its own. If the log's lane lost everything for a minute while each voter held 2 MiB unchosen, writes resumed 30 s after it was mended:
patience had grown, and the lost promise was not due again. Now the ballot's owner returns a probe that arrives with no promise ahead of it, and the promise is repeated at once.

## Handing over within a ballot
A planned change (SIGTERM, `perch leader move`, a better place) could use a new ballot. On paper that costs a write up to a round trip: every node's
*received* falls back, and the slots in flight are proposed again. Instead the leader names a successor for the slots after its last, in the
same ballot. Each slot still has one proposer. In a rolling restart the slowest write takes 335 ms, against a usual 275.

What remains is the way from the old leader to the new, during which nobody orders. On `wide` that showed as a 532 ms write 3.6 s after a paused leader woke, when
the lead moved back to it. Sending writes to both leaders beforehand would not help, for the same reason. So a voter that has been barred must now be well for
10 s before it is handed a turn.

## Patience left over from a restart
Once patience was made to outlast a narrow link's queue, it also took longer to fall, and the rival ballots of a cluster's first seconds could leave it doubled. A leader that paused just then
was replaced 115 ms late: resume 1,014 ms on `far`, in one trial of 20. The end of a restart now resets it.

## Leaders that pause in turn
A review froze each new leader 0.7 s after the last one woke, and promise 5 failed at the fifth. Patience doubled for every ballot under 2 s, whatever had ended it,
and the doubled patience also applied to a leader that was wholly silent. Real processes, five voters, ms until a write succeeded:

| | before | after, twenty pauses |
|---|---|---|
| loopback | 330, 336, 349, 435, 818, 3,223, 5,055, 5,044… | 307 to 355 (three voters: 309 to 349) |
| `kestrel` | 524, 504, 634, 820, 1,259, 2,100 | 499 to 580 |

Doubling exists so that ballots cannot fail for ever. A ballot that *made progress* and ended with its leader silent is no such failure. So it doubles nothing, and a leader that has made progress gets
only the first patience for its silence. Each half has a test that fails without it: the first keeps ten pauses from leaving a deaf leader in place for over 5 s, and the second keeps a past outage from excusing a pause.

What we tried on the way:
- **Never doubling the patience for silence** would delete a constant. But taking over a long tail can silence each new leader in turn. With every new leader frozen for half a second,
  writes resumed only by luck, after 8 to 42 ballots and up to 10 s, against 2 to 4 ballots and 1 s (`TestLeadersThatFreezeAsTheyTakeOver`).
- **Counting only a returned probe as progress.** A voter that has just woken may never get one from a leader that pauses at once: 2,341 ms on loopback, with three voters. A chosen slot now counts too.
- **Voters that judged the backups for themselves.** With patience mended, `far` still took 1,040 to 1,083 ms in 12 trials of 80. The first backup was a former leader at the end of its probation, so some voters passed over it and others
  did not, and the second ballot cost one more trip. That judgement is deleted. The leader ranks the backups without a lease last, and every voter follows its list. A lease is the majority's opinion, and a deaf leader keeps
  the last that it heard, so the fault under "Asking the patient" does not return.

Simulated, the worst of 40 trials of twenty pauses each, with gaps of up to 1.5 s (`go test ./internal/lab/sim -run PauseInTurn -trials 40 -v`):

| voters | `local` | `kestrel` | `wide` | `far` |
|---|---|---|---|---|
| 3 | 360 | 490 | 608 | 932 |
| 5 | 358 | 688 | 799 | 907 |

**One pattern still missed, rarely.** With three voters on `far`, pause each leader in the very instant that the last one wakes. The fourth pause once took about 1,420 ms, and we gave the test a round trip between pauses, arguing that there was no healthy majority. That was wrong: it hid the case, so it is undone. Without the allowance, 40 trials now pass (worst 963 ms; the table's 932 was with it), and one of 400 fails: seed 358, at 1,075 ms (`-run PauseInTurn/far/3 -trials 400`). That failure has since been [traced and fixed](bugs/late-survey-splits-takeover.md). We never found what removed the 1,420.

Random seeds now also repeat a fault on whichever node leads, within a second, with a chance of 0.5 or 0.8 in half of the runs.

## A long grant after two pauses
With twenty trials and not four, one of the leaders that pause in turn on `wide` cost 1,208 ms. The takeover itself took 317. The rest was a wait for a grant of 1,023 ms, where 326 is usual. A node sizes each grant by the quickest
of its last ten round trips, and after a pause a burst of late answers had pushed all the good ones out. A burst now counts as one sample.

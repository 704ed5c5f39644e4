# A review of reads, clocks and Sentinel

This review attacked R17, the stop times and chains that every write now has, and the ports for Sentinel's clients. Each finding has a test that failed before its fix.

## Findings

| what went wrong | cause | test |
|---|---|---|
| A truthful chronyd gave an interval without true time: 3.9 ms out, with an error of 0.28 ms. | Its report rounds the correction to 24 bits, and the clock was a day out, as it may be for good under `-x`. The error now includes the rounding. | `chrony.TestReadingAllowsForTheRoundingOfALargeCorrection` |
| A write applied twice in a handover. | It waited behind a slow command, so it never reached the hold, and ran after its client had hung up and resent it. The end of a hold now drops such writes too. | `server.TestAWriteThatAwaitsItsTurnIsDroppedIfItsClientHangsUpInAHold` |
| One connection's writes applied out of order. | A write waited in its user's line, and the next came as another user. The server sends that next one only after `UNKNOWN` and an `AUTH`, so the test drives the replica directly. A connection now keeps to one line. | `sim.TestAWriteKeepsItsPlaceWhenItsConnectionChangesUser` |
| One user's `DEL`, or a mass expiry, stalled every user's writes for over 2 s. | A chain runs in log order, which undid the users' turns. The tests of those turns had no read that met a write, and so no chains. | `sim/chains_test.go` |

## Who shares a chain

The first fix gave every user its own chains. It cured the stall, and made two honest users far worse off: the waits of a connection that read both their hot keys added up.
So users now share until one of them could delay the others (`schedule.Sharing`). Simulated, on `kestrel`, in ms:

| | all share | none share | share until busy |
|---|---|---|---|
| another user's slowest write, behind a `DEL` of 2,000 keys on disk | 2,128 | 199 | 199 |
| the same, behind their expiry | 2,149 | 202 | 404 |
| read p99 on one connection, two users writing, bound 50 ms | 50 | 1,813 | 50 |
| the same with no bound | 153 | 2,829 | 153 |
| the same with a bound of 1 ms | 1.5 | 1.5 | 1.5 |

The first column's reads were measured with one user, which is the same thing. Counting a command's real time only once was a wrong guess. It can never outrun the clock, and a stream of small
`DEL`s still cost the other user 2,408 ms. Counted four times over, it costs 361.

Two limits remain. A busy user and another who both write one connection's hot keys get the middle column. And only the leader's costs count, so a user whose keys are in its memory, and on disk elsewhere,
is judged by the number of keys alone.

## What held

By reading, unless a run is named.

- **Pauses and suspend.** A mark's deadline is an absolute time, worked out from one reading of the clocks. A pause before it is used only makes it earlier. A suspend ages the daemon's reading.
- **chronyd restarting, losing its sources, or announcing a leap second.** Each is a fault, and trust then takes a second and fresh comparisons.
- **Old or forged replies.** The socket is connected, and replaced after any failure. 100,000 random replies caused no panic. Whoever can bind the daemon's port can lie, as the documents say.
- **A peer's word** is true whichever incarnation said it, only grows by less than the time that passes, and is zero from a node of the other kind.
- **Mixed kinds, recovered entries and replay.** The kind is saved with the entry. An overwritten or replayed slot's mark is in effect at once. 600 new seeds of `TestDaemonSeeds` passed.
- **Chains.** The gate relies only on equal ids being released in log order, which the tracker does for any id, whoever chose it. Indexes of ranges are always used with the view that they came from, and chains go with their view.
- **The replica port.** A write is refused before a transaction or a prefix sees it. `TestTheReplicaPortOnlyReads` now tries `GETEX`, `WATCH` and `ONCE` in a transaction too.

## Suspected, and not shown

- Closing a stray can cut a pipeline in two, and a client that resends whole pipelines would repeat the first part. The documented settings of go-redis and redis-py resend nothing, and the other clients leave
  before the close. The clients' page now says so.
- The limits of 500 and 550 ms leave 10% for the rates of two clocks. Two chronyds that slew at 8% in opposite ways would pass that, if the leader's stop time were also too far ahead. `maxslewrate 250` rules it out.

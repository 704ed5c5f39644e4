# A backup that has just turned slow still takes over

Status: fixed.

Found by a tester who wrote none of the code, in a check from outside.

## How it showed
In run T1 of [the sixth check from outside](../runs/outside-check-6.md), the links of one voter of five became 400 ms slower each way, and the leader paused about half a second later.
Writes resumed at the three healthy voters after 1,170, 1,196 and 2,151 ms. Promise 5 allows 1 s. No answer was wrong.
In the simulator they took up to 2.1 s on `kestrel` and 2.4 s on `wide`, if the pause came 200 to 400 ms after the change. 5f1066c does the same.

## The cause
The slow voter was the first backup. It fell silent while its messages were on their longer way, and every other voter stopped renewing its lease.
Then it was heard again. Its answers were not yet 500 ms older than a majority's, and the leader had paused before it could rank it lower.
So the healthy voters followed its ballot, and had to replace it too.

## The fix
A voter passes over a backup that it has barred, if that backup's answers are also 100 ms more overdue than a majority's (`hasTurnedSlow`).
Neither holds in an ordinary takeover. The rule only chooses whose ballot to promise to, and any choice is safe. It changes no quorum, lease or format.
A voter never passes over itself by this rule, and it stops applying once the longer round trip has been measured.

`TestLeaderPausesJustAfterItsBackupTurnedSlow` in `internal/lab/sim` failed before, in four seeds of six. `TestABackupThatOnlySeemsSlowKeepsItsTurn` shows that one sign alone is not enough.
Each of the three conditions has a mutant. The fix has not been run on real processes.

We paused the leader at 16 times, from 0 to 2 s after the change, with one simulated trial each. These are the longest waits for writes to resume, in ms.

| slower each way by | `kestrel`, before | after | `wide`, before | after |
|---|---|---|---|---|
| 150 ms | 922 | 922 | 1,058 | 1,055 |
| 250 ms | 1,821 | 1,077 | 1,380 | 1,210 |
| 400 ms | 2,126 | 700 | 2,447 | 782 |
| 800 ms | 685 | 685 | 781 | 781 |

## The cost
With no second fault, 48 trials on four layouts took the same time as before, to the millisecond.
If the backup comes back from a cut or a pause of about 400 ms just as the leader is missed, the rule can pass over a healthy backup.
Of 96 such trials, six were slower, by at most 173 ms, and four were quicker. None of the six took over 883 ms.

A second reading compared about 6,000 simulated trials with and without the rule, on three and five voters, and found no duel and no new lasting stall.
Lost packets can give both signs, so the rule changed a voter's choice in one such takeover of nine. That helps as often as it hurts.
Of 2,054 takeovers with 0.3% or 1% of packets lost, 23 passed 1 s only with the rule, and 21 only without it. The worst of the 23 went from 968 to 1,881 ms, with voters 300 ms apart.
At that distance, one takeover just after the backup had woken from a pause went from 885 to 1,035 ms. It was the only new miss in 1,419 trials in which the backup had been paused or cut off.
If only one of the backup's links turned slow, voters can disagree. Of 142 such trials, two passed 1 s only with the rule, and 16 only without it.

## A quicker takeover
A backup that is only 150 ms slower may not be barred in time, so it takes over. On `wide` that took just over 1 s.
`TestFarLeaderPausesJustAfterItsBackupTurnedALittleSlow` passes now that voters [say at once that they miss the leader](../paths.md#a-wait-and-a-trip-that-overlap).
We paused the leader at 12 times from 0 to 2 s after the change, with two trials each. The table has the trials over 1 s, and the longest wait in ms.

| slower each way by | `kestrel`: before | after | `wide`: before | after | `far`: before | after |
|---|---|---|---|---|---|---|
| 150 ms | 0; 990 | 0; 878 | 15; 1,130 | 2; 1,063 | 14; 1,202 | 14; 1,131 |
| 250 ms | 4; 1,094 | 4; 1,052 | 4; 1,287 | 4; 1,172 | 3; 1,393 | 2; 1,329 |

## A voter that is steadily far
Such a voter counted as distant and not as sick, up to 500 ms beyond a majority's round trip. It kept its lease, so every write waited for it, whoever led.
On `far` with 150 ms more, a write then takes 150 + 300 + 300 ms. The leader's last message and the voters' word to each other take 300 more. That is 1,050 ms with no patience at all.
On real processes of c38c3840, the near voters resumed after 1.13 to 1.18 s. That test knows it as `far-voter-slows-every-takeover`.

To end its lease at the takeover would take longer than to wait for it. So a holder now gets no lease while its round trip, and one and a half of a majority's, come to over 890 ms (`SlowsTakeovers`).
That majority leaves out the leader, so a voter that a takeover would need anyway keeps its lease. So does any node within 440 ms, and the rule is off where a majority is itself over 350 ms away.

We slowed the backup by six amounts from 50 to 250 ms each way, and paused the leader at five times from 0.5 to 12 s later. The worst of those 30 simulated trials took 948 ms on `kestrel`, 973 on `wide` and 962 on `far`.
`TestLeaderPausesBesideAVeryFarBackup` and `TestLeaderPausesBesideAVoterThatHasLongBeenFar` failed before. Real processes now resume after 0.83 to 0.86 s.
In two starts of four, the far voter still led after about 15 s, so that test made no pause. That was not traced.

**The cost.** Such a node forwards its reads, as one 500 ms beyond a majority already did. It counts as ready. At first it did not, so `perch dev` never finished starting (`TestAVoterThatIsTooFarForALeaseIsReady`).
The limit falls from 800 to 440 ms where a majority is 300 ms away, and from 700 to 590 where it is 200.

**Tried, and taken out.** Passing over every backup whose answers are overdue, barred or not, still left 1,017 ms on `wide`. It also let one voter's lost answers take the turn from a healthy backup.
A majority that included the leader left 1,072 ms on `wide`. One that left out both the new leader and the paused one readmitted the far voter in the midst of the takeover, at 1,023 ms on `far`.

# On starved cores, a takeover takes over a second

Status: open.

Found by [a check from outside](../runs/outside-check-14.md#what-broke), on real processes.

**How it showed.** Voters were short of CPU under a flood of writes, and the leader paused. Writes resumed after 1.3 to 2.8 s, and after 3.5 s with the standby down. No answer was wrong.
The manual's promise 5 leaves out an overload, and the brief does not.

**Cause.** [A trace](../takeovers-in-an-overload.md#a-trace-on-real-processes) shows two parts. Voters that keep freezing excuse 300 ms more of the leader's silence, and hold leases that much longer.
Then new writes wait for 0.4 to 2 s behind those of the stall. We put that down to the backlog, and did not profile it.

**What was tried.** [The excuse was shortened](../takeovers-in-an-overload.md#the-causes) for voters whose freezes are short, which mended those cases.
We then removed it altogether, in the simulator. Every voter froze once in 700 ms. These are two trials each, in ms.

| geography | freezes of | as it is | with no excuse |
|---|---|---|---|
| `kestrel` | 100 ms | 832, 836 | 630, 633 |
| `kestrel` | 200 | 1,321, 1,331 | 656, 980 |
| `kestrel` | 280 | 1,500, 1,501 | 731, 1,500 |
| `far` | 100 | 1,076, 1,077 | 946, 1,066 |
| `far` | 200 | 1,229, 1,360 | 1,228, 1,365 |
| `far` | 280 | 1,906, 1,914 | 1,631, 1,890 |

That helps between near regions, but does not keep the promise. And each freeze of a healthy leader would then cost a takeover, which `TestFreezesAreExcusedOnlyWhenAllAreOverloaded` forbids. It was not kept.

**Why a second is out of reach.** A takeover on `far` takes 840 ms, and every lease holder must run during its last trip. So one freeze of 160 ms at the wrong time is too much.
On the real processes the median write took 0.7 s before the pause, and the standby led 0.7 s after it. [A window that shrinks as writes are late](../heavy-writes.md#a-stricter-window-in-an-overload-was-not-kept) gained about 0.3 s, but refused writes on noisy machines. Where voters do not freeze, [a shorter lease for the leader](../takeovers-in-an-overload.md#the-appliers-backlog) leaves time for the backlog.

**Since writes are [paced](../pacing-by-debt.md),** no queue stands after the log, and the inbox holds 20 ms. In the simulator, writes resume within 0.8 s at three times the appliers' capacity (`TestWritesResumeWhenTheLeaderPausesAtThreeTimesTheCapacity`).
That mends the second part. Voters that keep freezing are still excused.

**Test.** `sim.TestLeaderPausesWhileOverloadedVotersKeepFreezing` is expected to fail. The simulator's messages cost no processor time, so it shows only the first part.

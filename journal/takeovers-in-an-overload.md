# Takeovers in an overload

[A check from outside](runs/outside-check-14.md#what-broke) flooded five voters on four busy cores, and writes resumed up to 2.2 s after the leader paused.

## A wrong guess
The logs showed that the paused leader was barred only after 1.8 s, since an overload excuses a holder until it lags by a second. We saw the same, but no write waits for that.
To bar a holder only stops its renewals, and a paused one asks for none. Its grants run out by themselves.

## The causes
An overload added 300 ms to two waits that run side by side, whatever the distances:
- **The leader's silence.** On real processes, voters suspected a paused leader after 460 ms, in place of 160.
- **Its lease.** To shorten only the first would gain little.

Both are there so that a node that stops for its collector or a compaction costs no takeover and no lease.

| option | verdict |
|---|---|
| No excuse | Not tried. In ten minutes of flood on two cores, a leader was replaced for 160 ms of silence at a moment when the excuse was off. |
| Only as long as the silences that voters have been seen to come back from | Not tried. The first long one would cost a takeover, which `TestFreezesAreExcusedOnlyWhenAllAreOverloaded` forbids in a small cluster. |
| Only the time that distance leaves: 300 ms less the longest round trip | Each hiccup of 330 ms then costs a takeover on `kestrel`, however usual they are. |
| **The greater of those two** | Chosen. A node counts its own freezes too, or the voter that had just frozen was the one to start the takeover. |

A lengthened grant now ends within 700 ms of its request, counting the way there. We first capped the stretch by the holder's distance to its nearest majority.
That left `wide` at 1,021 ms, because a release may wait for the grant of a far voter.

## Results
In the simulator every node freezes for 20 ms at a time, and one is offered 16 MB of writes a second. These are the longest times until the other nodes' writes resume, in ms (`TestANodePausesInAnOverload`).

| the leader pauses | `kestrel` | `wide` | `far` |
|---|---|---|---|
| before, in a first draft of that test | 868 | 1,005 | 1,214 |
| only the silence is mended | | | 1,174 |
| only the lease is mended | | | 1,206 |
| both | 834 | 949 | 925 |
| both, and a responder pauses | 847 | 901 | 920 |

## What is left
- If voters keep freezing for 200 ms or more, the excuse is as long as it was, and a far takeover can pass a second.
- Leases in an overload are up to 130 ms shorter on `kestrel`, and 230 shorter on `far`, so they lapse sooner there.
- These causes explain 300 ms of the 2.2 s. The rest is probably the queue: a write beyond what the cluster carries may wait 1 s for room, and starved cores then have the backlog to order.
  The simulator's messages cost no processor time, so it cannot show that. The outside check's run has not been repeated.

## A trace on real processes
Five voters on `kestrel` and their emulated network had two cores of a busy machine. They were offered 60,000 writes a second, and carried 17,000. We paused four leaders, and read the nodes' logs. Times are in seconds from the pause.

| the first voter suspects | the standby leads | the first and last voter's new writes resume |
|---|---|---|
| 0.59 | 0.81 | 1.21; 1.64 |
| 0.57 | 0.87 | 1.85; 2.84 |
| 0.51 | 0.76 | 1.13; 1.30 |
| 0.50 | 0.72 | 1.29; 2.07 |

Each took one ballot. Voters waited out 430 to 510 ms of silence, so the whole excuse of 300 ms applied. The remaining 0.4 to 2 s came after the new leader had begun, when new writes wait behind those of the stall.
Before the last pause, the median reply already took 0.7 s. Without the excuse, three of the four would still have been well over a second, so we left it.
Only a shorter queue for room would keep the promise here, and that would refuse writes in bursts that are now carried.

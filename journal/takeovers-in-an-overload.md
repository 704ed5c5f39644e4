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

## The appliers' backlog
[A window that reopens](heavy-writes.md#a-window-that-reopens-makes-takeovers-in-an-overload-slower) made writes resume after up to 1.3 s. We blamed the window, but it was the smaller cause.

`TestTheLeaderPausesWhileAppliersAreSaturated` lets the appliers bound the rate. They stand idle until the paused leader's lease has run out, at 800 ms, and then have all that was in flight to apply.
That is a write's time of work even with no queue, so no window can mend it. These are the longest times until writes resume, in ms, over four to eight seeds.

| | resume |
|---|---|
| before | 1,267 |
| the two narrower windows below | 1,247 |
| those, and a lease that is lengthened by 150 ms in place of 300 | 1,054 |
| those, and a leader's lease that is lengthened only by 300 ms less two of its longest round trips, or by the hiccups seen | 986 |
| that lease, with the first window alone | 1,005 |
| **the same, with that rule for the leader's silence too, which was kept** | 922 |

Other holders' leases are as long as they were. The price is that between far regions, a leader's first hiccup of 160 to 240 ms in an overload now costs a takeover.

**The first window was kept.** A window reopened whenever the oldest write in flight was young. Traces showed it to be 25 ms old just after a lump of releases that had taken 430. Now the last answer must have been prompt too.

**The second was not.** An origin that had been short of room for 3 s, at three quarters of its best rate or more, kept to what it had steadily carried in a write's time.
On four busy cores a write then took 363 to 416 ms, in place of 565 to 802, at no clear cost in rate. But more writes failed under noise.

Five real nodes ran on six quiet cores, were offered 400,000 writes a second, and the leader paused. Under noise they had eight cores and 100,000 writes, as in [the transport's trials](log-transport.md#the-two-designs).

| | writes resumed after, ms | failed under noise, % | where a spell leaves 20% of the time |
|---|---|---|---|
| e8c27daa | 815, 851, 892, 953, 1,107, 1,154, 1,226, 1,504; and on a disturbed host 1,065 to 2,470 | 0, 0.7, 1.0, 1.2, 1.6, 4.3 | 14, 17, 23 |
| both windows, and the shorter lease | 726, 751, 763, 771, 771, 780, 782, 786, 924, 935, 954, 1,109 | 0.9, 3.0, 3.1, 3.6, 4.6, 6.0 | 20, 23, 31 |

An earlier sitting compared windows alone, with five cores for the overload. Its first column is the longest stall, which is never less than the time to resume. A 5,000 means that none of a region's last writes was answered.

| the window reopens | stall, ms | failed under noise, % |
|---|---|---|
| as before | 936, 1,125, 1,343, 1,390, 1,491, 5,000 | 3.1, 1.0, 0, 0 |
| **only after a prompt answer** | 917, 1,083, 1,088, 1,104, 1,137, 1,570 | 0, 0, 1.1, 0 |
| that, and only to its best steady rate after 3 s of shortage | 913, 915, 1,006, 1,122, 1,250, 1,503 | 0, 6.0, 0, 0 |
| that, and only to the best steady rate or 1.5 times the unhindered one | 939, 972, 993, 1,217, 1,420, 1,644 | 0.9, 0, 1.8, 0 |
| never in an overload | 950, 973, 988, 996, 1,044, 1,188 | not run |

So we put the losses under noise down to the second window. **What was kept has not run as a whole on quiet cores, or under noise.** On four cores of a very busy machine, writes resumed after 897, 1,137 and 1,283 ms, against 1,116, 1,205 and 1,349 at dd46bdd5.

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

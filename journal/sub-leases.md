# Sub-leases: caches that are never stale

More read capacity used to mean another node, with a whole copy of the data, which could stall every write. Rule R25 lets a cache in an edge or an
application answer linearizable reads instead. Its node, the parent, grants it 50 ms at a time, and keeps nothing for each cache.
`protocol/lending/lender.go` has the argument, and `protocol/sublease` the cache's rules. They are Gray and Cheriton's leases, in Yin's volume form.

Figures from real processes on this page are from a shared, busy machine.

## Why writes do not wait for acknowledgements
In a prototype, waiting for each cache to acknowledge delayed receipts by 2 to 5 ms at p99 with 10 caches, 30 to 61 with 1,000, and 67 to 89 with 10,000.
But on `kestrel` a node has a write 130 ms or more before its stop time, less the clock bound. A sub-lease that ends sooner needs no answer from anyone.
A patched simulator, with every key lent, gave this write p99 in ms. The debt is what the node promises: 62 ms for a sub-lease of 50.

| debt | clocks within 1 ms | within 50 | no stop times |
|---|---|---|---|
| none | 291 | 292 | 273 |
| 14, always waited for | 291 | 292 | 288 |
| 26, always | 300 | 300 | 300 |
| 62, always | 336 | 336 | 336 |
| **62, unless the stop time is later** | **291** | **292** | |
| 122, likewise | 291 | 395 | |

Shorter sub-leases lapse. A prototype cache that was collecting garbage was without one for 24 to 43% of the time at 5 ms, 10 to 20% at 10, 2 to 6% at 20, and 0.01% at 50.
A saturated one lapsed for 2 to 19% even at 50. A model of the first design gave no wrong answer in 30,000 runs, and each of its 34 mutants gave one.
In that model, reading the value before checking the marks failed 274 of 2,000 seeds, and caching a forwarded read failed 98.

## Where we left that design
- **A key with a write in flight is not lent.** The design lent it until its stop time, so each entry had a time limit. Now none has. A key misses for
  about a quarter of a second after each write, and one that is written many times a second is never lent. That is the whole test of whether a key pays.
- **The lent set has a bit for each 28-bit tag, and a write clears it.** By arithmetic, an exact set of 20 million keys takes over 100 MB, and needs eviction.
  Two Bloom filters that take turns are small, but entries must then expire, and a hot key that was read once would be announced at each write.
  The bits take 32 MiB at most, and each announcement is paid for by a miss. In return, keys that share a tag are dropped together. At 25,000 even writes
  a second that happens to an entry every three hours at most, and at 275,000 every 16 minutes.
- **Tags have no secret seed.** A user's ring lists only writes to keys that it may read, so a seed would hide nothing. Without one, a cache needs one index for all its parents.
- **Loans do not take the lender's lock,** which the loop needs. A loan reads the ring's head, sets its bit, and checks the marks. The design had the first two
  the other way round. With bits that are cleared, that would cache a key which is no longer lent.
- **Only a narrower permit empties caches.** The design did so at every change of members or roster, so one node's restart would have emptied every cache in the world.
- **A report names the first slot withheld,** in place of a second receipt. That is nearly always zero, and takes no bytes.

## Keeping caches from slowing writes
A write to a lent key with no stop time, or a near one, waits up to 62 ms, and so do the writes behind it. These keep that rare.

1. A node grants nothing without a clock that it trusts, or if its farthest voter is under 62 ms away.
2. The leader stamps only ranges that are read, and a node never sees its caches' hits. So renewals count them for the planner, and lent ranges ask for stop times.
3. A node makes no new loan in a range for half a second after a write there that had under 20 ms to spare. We first left this out. New caches then made
   up to 235 receipts wait, at 450 writes a second, before stamps began. Now none does, or up to 39 under the worst skew.
4. One user's caches may delay a node's receipts for 250 ms at once, and then for a 400th of the time. Beyond that, its grants shrink to the room that writes leave, or stop.
   To stop at the first late write would send all the caches' reads to a node that is already late.
5. Around a takeover the debt is 20 ms. With 62, the trial's stall grew by 41 ms. To grant nothing would cost writes nothing, but nodes would get every read for a second.
   We first excused a node from rules 3 and 4 whenever it suspected the leader. A node with a late log does that for good, and delayed every write. A scenario found it.
6. While writes leave at least 36 ms, grants shrink to fit at once, without rule 4's allowance. We first applied the allowance here too. Under skew, a move of the leader can
   leave a node 56 ms. A write that is 6 ms short waits for the whole debt, so writes took 395 ms where the same run without their loans took 336.
   The leader took that for lateness, and set stop times 7 ms later for another second. Now the two runs agree. The first writes after a sudden fall in room still wait.

The simulator, with 450 writes a second and all the measured ones to lent keys. Worst of four seeds, in ms, without caches → with:

| | write p99 | the leader freezes: longest stall | until writes resume |
|---|---|---|---|
| `kestrel`, clocks within 1 ms | 291 → 291 | 627 → 647 | 552 → 571 |
| `kestrel`, time daemons | 294 → 294 | 619 → 638 | 553 → 567 |
| `kestrel`, 50 ms apart | 310 → 297 | 648 → 661 | 561 → 574 |
| `rough`, 1 ms | 310 → 307 | 630 → 644 | 571 → 583 |
| `wide`, 1 ms | 379 → 379 | 751 → 770 | 667 → 684 |
| `far`, 1 ms | 462 → 462 | 993 → 995 | 855 → 857 |
| `far`, 50 ms apart | 502 → 482 | 995 → 1,008 | 857 → 855 |

So a takeover costs up to 20 ms more. The caches of the other nodes went on answering through it, but for one on `wide` with clocks 50 ms apart, which missed a third of its reads in those 4 s.
Under skew, writes are quicker with caches. We think that the hits dilute the planner's share of contended reads, so that stop times come sooner. We did not confirm it.

## What it costs a node
With 20 million keys lent, a loan takes 256 ns, a loan and its return 571, and a grant of 312 tags 256. On one core, without TLS, in µs of the node's CPU:

| | `GET` | `LEND GET` |
|---|---|---|
| one at a time | 9.3 to 10.0 | 10.4 to 12.0 |
| 32 to a packet | 0.57 to 0.65 | 0.94 to 1.07 |

A renewal takes 12 µs, or 15 with 312 tags, which is about the price of any lone request. We had planned four for each sub-lease, at the prototype's 9 µs.
1,000 caches then took all of a core. With three they take 0.7 of it, or 0.9 with 312 tags in each grant. 25,000 writes a second to lent keys would make that 417 tags.

## Tests
Caches in the simulator are frozen, cut off and slewed by a twelfth, lose and reorder messages, pause inside reads, and change parents.
The first 2,000 random seeds checked 783,000 hits and found no stale read, nor did 400 with forced recoveries. Eight seeds found something else: an assertion
stopped every node at a `FLUSHALL` that was chosen after its origin had restarted. Each of 45 mutants fails a test.
Three of those first survived, two because a miss replaced the stale entry before it could answer.

Through the five edges of `perch dev`, with its defaults and 35 writes a second, 150,000 reads had no stale answer across a frozen leader, a cut region and a restart.
No receipt waited except around those faults.

## Not done
- The loop looks each written key up once for each user who caches it. We have not measured many such users, nor a loan of a key on disk.
- `SCRIPT FLUSH` empties caches, as any write to all keys does. So does a roster change that takes any range from the parent.
- A hypervisor that hides a pause from a guest's clocks breaks a sub-lease, as it does a node's lease.
- Trios, in which a write needs only two of a region's three nodes. In a trial with 15 nodes they cut a frozen reader's stall from 581 to 294 ms, and a voter's from 591 to 426.

# Reads beside one sick node

While one node has a sick disk, a broken link or 5% loss, under 5% of the other regions' reads should take over 2 ms.

## In the simulator
One key is written 500 times a second on `kestrel`, with clocks within 1 ms, so any late release holds reads. Each fault struck each of the five nodes in turn.
The table has the greatest share of any other region's reads that took over 2 ms, in any one second.

| fault | first second | second | third to eighth |
|---|---|---|---|
| syncs take 200 ms or 1.5 s, or never end | 1% | 1% | 1% |
| 5% loss on all its links | 7% | 2% | 2%; once 6% |
| a link is cut one way | 84% | 48% | 1% |
| a link is cut both ways | 90% | 42% | 2%; once 21% and 15%, in a trial where the lead moved |
| the node is cut off | 66% | 4% | 1% |

A cut must hold some reads. The writes in flight have their stop times, and cannot be released until a detour brings the receipts or the lease has ended.

### Stop times that allow for a detour at once
A round trip is the least of a second's exchanges, so stop times learnt of a detour only after 1.4 s. But reports say at once whom their sender no longer hears.
The leader now takes such a link for the shortest way round it, and plans again. Our first version let that way pass the leader, which routers avoid, and so gained nothing on one cut.

These are the worst other region's shares of reads over 2 ms, in each quarter of a second after a link is cut both ways. They are the four slowest of ten cuts.

| cut | before | now |
|---|---|---|
| `apn`, `use` | 51, 100, 100, 86, 28, 0 | 51, 100, 5, 0, 0, 0 |
| `apn`, `usw` | 50, 100, 100, 100, 100, 91 | 50, 93, 29, 2, 0, 2 |
| `sae`, `use` | 51, 100, 100, 100, 100, 75 | 51, 100, 48, 0, 0, 0 |
| `use`, `euw` | 25, 97, 92, 100, 96, 3 | 25, 100, 27, 32, 0, 2 |

So the busy key still misses the 5% in the first second. It does so at the onset of 5% loss too, with up to 24% in one quarter.
With 2,000 writes and 20,000 `in-order` reads a second over 200,000 keys, and before this change, loss never reached 1%. Two cuts of the ten passed 5% for one quarter, with 7 and 22%.

## On real processes
These are single runs of 8 s at 77a7fee, with 20,000 reads and 2,000 writes a second from `in-order` clients, from 3 s after the fault. Each fault struck `use`, `sae` and `apn` in turn.
**All were void:** four clusters shared 32 cores, the host withheld processors, and the generator was late. Over 2 ms were 2.6 to 81% of the `PING`s themselves, so the 5% is not shown.
The table has by how many points the worst other region's share of such reads exceeded the worst share of such `PING`s, at most.

| | slow syncs | a cut link | 5% loss |
|---|---|---|---|
| `steady` | 0.4 | 0.2 | 0.7 |
| `hot` | 2.0 | 1.1 | 2.6 |

The same sitting ran `steady` on ten random geographies, with equal clocks. All but four of these runs were void too. Each cell has the p99 of reads and of `PING`, in ms.

| `random-` | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 |
|---|---|---|---|---|---|---|---|---|---|---|
| a bound of 1 ms | 3.1; 3.0 | 105; 1.9 | 172; 5.1 | 82; 2.8 | 1.7; 1.7 | 63; 5.7 | 2.1; 2.2 | 121; 2.0 | 154; 5.3 | 61; 3.4 |
| [the least that nodes can check](stop-times-from-releases.md#results) | 6.5; 6.6 | 4.5; 4.4 | 3.1; 3.4 | 18; 5.6 | 7.8; 8.4 | 2.9; 3.0 | 6.7; 6.6 | 9.8; 9.1 | 6.1; 3.6 | 6.6; 6.8 |

The first row's seven misses fit [lopsided links that pass for bad clocks](bugs/lopsided-links-pass-for-bad-clocks.md).

## A link that is cut one way
On real processes, a cut from the leader to one voter failed 611 of that voter's 778 writes. The way back still passed reports, which are sent whatever happens.
So the leader said that it heard the voter, and the voter kept that way. But its writes need acknowledgements, and those came by the way that was cut.
The simulator's two ways were independent, so it had never shown this.

A node now also goes round when a peer's messages reach it only by a detour. The same run then failed no write. `TestALinkThatIsCutOneWayIsLeftBothWays` stops the other way as a transport would.
Before, it stalled for 2.4 s, or failed writes if the cut was toward the leader. Now writes stall once, for under 0.9 s.

- **The first version went by the node's own last report,** which is a round old. It now goes by each message as it comes.
- **A voter whose link to the leader was cut lost its lease** while the log found its way round. Grantors now allow for that detour too.
  To allow it whenever the leader missed a peer made a node whose links had all turned slow look chronically late, and its lease came back after 4.4 s in place of 1.7. So the grantor must not have missed it too.

With a second link cut one way, a detour could be dead for the log for nearly 3 s. [Relays are now chosen for working both ways](narrow-links-after-a-fault.md#other-stalls-mended-at-the-same-time).

## Four copies were too few
Seed 3 of `TestANodeThatLosesDatagramsKeepsItsLease` once failed with a stall of 441 ms. It does so every time at 2368158: all four copies of one small message of the log are lost, and the lane waits 188 ms for the next.
At 5% loss that befalls one message in 160,000, and it failed one trial in 100. Any change to the simulator's draws picked another seed.

A small chunk that others must wait for is now repeated until it is lost once in a million times, which is five copies at 5%. That costs nothing below 1% loss.
No number of copies makes the test certain. By arithmetic it should now fail a twentieth as often.

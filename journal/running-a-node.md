# Running a replica on real clocks, sockets and disks

All figures are from a shared 32-core Linux virtual machine with other builds running, at load averages from under 20 to over 40.
They are good for comparing options that ran alternately, and say little about a quiet server.

## A clock that runs through suspend, cheaply
R1 needs `CLOCK_BOOTTIME`, and every packet of reads needs a reading. Go reaches that clock only by a system call.
Three runs of the benchmarks in `internal/sys/clock`, in ns for both clocks:

| | |
|---|---|
| `clock_gettime(CLOCK_BOOTTIME)` and `time.Now` | 475 / 390 / 404 |
| `time.Now`, and the system call only when the wall clock has jumped against the monotonic one (chosen) | 78 / 71 / 72 |

A resume moves the wall clock and not the monotonic one, so the very next reading notices it. A timer that refreshed the
offset was ruled out unmeasured: a read could come between the resume and the timer. Up to 1 ms of suspend can go
uncounted, against R1's 50 ms. A longer one is missed only if the wall clock is set back by the same amount, to within
that millisecond, between two readings. No real suspend was tested, only a model of the three clocks.

## Noticing that a partition has healed
TCP doubles its wait at each retransmission, of data and of a first packet alike. So a lane is given up after a second
without acknowledgement, and a new attempt starts every 100 ms without waiting for the earlier ones. Messages follow the
hello at once, so a new connection costs one round trip and not two.

`TestPartitionHeals` makes the kernel drop packets silently, on loopback. Time from healing to the first report, in ms:

| partition | |
|---|---|
| about 1.4 s (healed as soon as the lane is given up) | 101 / 1 / 2 |
| about 3.8 s | 68 / 71 / 76 |
| about 9.1 s | 50 / 61 / 7 |

A partition too short for the lane to be given up is left to TCP's retransmissions. That case was not measured.

## How often to flush
Each round of the loop ends in reports to every peer, and often a sync. Pacing rounds makes batches, but delays whatever
arrives meanwhile. Three nodes on loopback, `redis-benchmark` at a follower, three alternating runs:

| pacing, one round a millisecond after a burst of 8 | one client, p50 in ms | 64 clients, writes a second | rounds for their 20,000 writes |
|---|---|---|---|
| always | 4.5 / 4.5 / 4.6 | 9,728 / 9,690 / 9,320 | 2,115 / 2,122 / 2,190 |
| with four or more writes in flight (chosen) | 2.8 / 1.5 / 2.2 | 10,106 / 11,086 / 6,262 | 6,586 / 6,593 / 7,074 |
| never | 1.3 / 1.8 / 1.2 | 16,181 / 17,138 / 11,422 | 12,395 / 12,428 / 12,418 |

The first guess was that the burst would hide the pacer from a lone client. It does for one write, but a write takes
about four rounds, so a client that sends one after another uses the burst up and then pays a millisecond for each.

Five nodes on `kestrel`, 5,000 writes a second, two alternating runs:

| pacing | rounds a second, per node | cores, per node | write p99 in ms |
|---|---|---|---|
| with four or more writes in flight | 947 / 909 | 0.72 / 0.85 | 348 / 361 |
| never | 3,215 / 2,371 | 0.90 / 0.76 | 365 / 345 |

Pacing cuts rounds to about a third, but on this busy machine its effect on CPU and latency was lost in the noise, and
without distance it costs closed-loop clients throughput. It stays because every node reports to every other, so unpaced
traffic should grow with the square of the cluster's size. That is reasoned, not measured: try it with 15 nodes.

Over long distances rounds are now up to 3 ms apart: see [the client edge](client-edge.md#the-rest-of-the-node).

## Encoding entries
The protocol keeps its own plain structs, and `internal/peer/codec` converts them to generated ones. An entry leaves out the
slot and ballot that follow from the one before. For 100 entries with commands of 120 bytes, three runs: 21 bytes of
overhead an entry; 34 / 23 / 17 µs and 4 allocations to encode; 64 / 52 / 55 µs and 310 allocations to parse. At 100,000
entries a second that is about 6% of a core to parse, on the connections' goroutines and not the loop's, so nothing
hand-written was tried.

The test that fills every field by reflection paid for itself at once: `Checkpoint` gained a ballot that the codec
did not save, and every end-to-end restart still passed.

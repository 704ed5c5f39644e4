# Emulating packets

All but [the last section](#bringing-it-back) was written for 4f822e3, where nodes used [datagrams](transport.md). The other commits that it names were lost.

## The problem
Through [a proxy](emulated-distance.md), a node's TCP speaks to its own machine. It sees no round trip, no slow start and no loss. On five virtual machines, losing one
packet in a thousand took the first release's write p99 from 279 ms to 704, and `perch dev` could not show that. Nor could its proxies carry UDP.

The emulator had to need no root, work with the first release's binary, and add nothing to the way from a client to its node, since that is what reads are measured by.
`tc netem` was ruled out because some kernels lack it, the one that we develop on among them. So packets go through TUN devices and one thread of ours.

## Which side lives where
A process is in one network namespace, and a node needs two: its peers behind a TUN device, and its clients on the host. Only the last of these was built.

| option | why not |
|---|---|
| The node in a namespace, and a proxy for each client port | Two more wake-ups and two copies for every read, in the figure that matters most. |
| Everything in one namespace, clients too | `redis-cli` in another terminal could not reach it. It suits `blackbox`, whose clients are its own, and which does this. |
| The node on the host, and proxies whose own TCP crosses the emulated network | The node's socket options and `TCP_INFO` would be about the wrong connection. |
| The node on the host, and its peer sockets swapped for ones from a namespace | Options that it set before `bind` or `connect` would have to be copied from a list. One missing from the list would change the transport silently. |
| **The node in a namespace, and its other sockets swapped for ones from the host** | Chosen. The sockets under test are never touched, and a mistake is loud: the port is not there. |

A socket stays in the namespace where it was made, and so do the connections that it accepts. The seccomp trap that slows `fsync` also stops `bind` and `connect`, and
puts a socket of the host's in place if the address is not a peer's. No other call is trapped, so a client's request takes the same system calls as before.

Peers have addresses in `127.77.0.0/16`, with `route_localnet` set. Private addresses would have needed `--insecure`.

A Go program cannot enter an existing user namespace, because it has several threads. So each start of a node makes new namespaces. The first version did that for root too,
and so took from the node its right to raise the priority of the threads that answer reads. Root now gets only a network namespace.

## The pump
Waking costs more than carrying a packet, so the thread rests until 150 µs after it last woke. `BenchmarkPump` sends 50,000 datagrams a second over a link of 75 ms, and takes their arrival from
the receiving kernel's timestamps. These runs had a load average of 75 to 105 on 24 cores, which is the hard case. Lateness is in µs.

| | runs | % of a core | p50 | p99 |
|---|---|---|---|---|
| no rest | 3 | 33 to 42 | 125 to 224 | 4,300 to 7,609 |
| **150 µs** | 7 | 23 to 28 | 241 to 315 | 2,338 to 4,889 |
| 400 µs | 3 | 21 to 22 | 594 to 687 | 3,651 to 6,510 |
| 150 µs, without the higher priority, as for an ordinary user | 7 | 17 to 28 | 267 to 27,377 | 3,764 to 227,573 |
| the same, without the short time slice either | 7 | 15 to 26 | 404 to 53,230 | 4,002 to 250,148 |
| 150 µs, under `SCHED_FIFO` | 4 | 27 to 31 | 197 to 204 | 641 to 11,193 |

The guess that a short time slice would do the work of a priority was wrong. On a machine that is saturated, only priority gets the thread its quarter of a core.
`SCHED_FIFO` had the best runs and a worse worst one. It was left out, also because Go's runtime spins while it waits for other threads, which a real-time thread can keep from running.

Under a cluster of five at 25,000 writes a second (about 40,000 packets), the pump took 0.17 to 0.47 of a core. By its own count it was 0.4 to 0.7 ms late at p99 with a load average
under 50, and up to 8 ms with one of 200. So `perch bench` prints that figure. It leaves out the time before a packet is read.

**Fifteen nodes at 25,000 writes a second have not been measured on a machine with cores to spare.** In three runs at a load average of 100 to 205, the nodes got two to four cores and the cluster
refused half of its writes or more, with either transport. The pump carried 40,000 to 49,000 packets a second between regions on 0.27 to 0.42 of a core, but was 11 to 42 ms late at p99.

## Beside separate machines
The first release, with TLS, on `kestrel`, with the leader in `use` and loss on every link from 4 s before 20 s of measuring. Figures are the worst region's write p99 in ms.
The machine was busy (load average 48 to 124), and **every emulated run is void** by the generator's own lateness, of 2 to 12 ms. The references are single runs.

| | no loss | 0.01% | 0.1% | blackout |
|---|---|---|---|---|
| 25,000 writes a second, five virtual machines | 279 | 419 | 704 | |
| emulated, three runs | 295 / 314 / 335 | 408 / 400 / 517 | 714 / 686 / 623 | |
| 5,000 a second, the emulator of the trial of transports | 284 to 290 | 345 | 464 | 461 |
| emulated | 290 | 340 | 559 / 902 | 481 |
| 500 a second, five virtual machines | | | 440 | |
| emulated | | | 409 | |

At 25,000 a second and 0.1%, the machines had 5 lapsed leases and 470 failed requests; the emulator had 1, 1 and 0, and 90, 96 and 0. The machines carried 200,000 reads a second, and the emulated runs 20,000.
At 500 a second, read p99 was 127 to 145 ms on the machines and 93 here. Without loss, the bytes between regions agree with the trial's: 5.2 MB/s against 5.3, and 18 to 20 against 18.

So the emulator shows the same harm at the same loss, which the proxies did not. It cannot yet be said to agree within 10 ms. Both runs at 5,000 a second and 0.1% had a change of leader, and were far worse than the trial's one.

Other runs were much worse, and are not in the table:
- With `--lose` from the start, so that the keys were loaded under loss too, 0.01% gave 598 to 713 ms in five runs, and over 1% failed in a sixth. At 0.1%, two of six gave 661 and 694, and the rest had over 1% fail.
  The leader had often moved to `usw`, and the machine was busier, so the cause is not certain. To compare with a figure that was taken on a healthy cluster, load first and then run `perch dev lose`.
- With 200,000 reads a second and a load average near 200, the generator itself was up to 8 s late, and nothing could be learnt.

## What it found
- Over plain TCP, `blackbox -mix drizzle` (0.1% loss) failed: after `scramble`, the far region held no lease for over 90 s. With the UDP transport, the same seed and faults pass.
- The first version of that transport did not fall back to TCP on a path that carries small datagrams and silently drops full ones. `perch bench --black-hole 1200` failed 11,945 requests in 10 s. After b084e3d none failed.
- After `mtu all 1200`, two nodes went from UDP to TCP and back every two seconds, and one held no lease for two minutes, though the fault had ended. Their kernels remembered the lower MTU.
  `perch verify --seed 2412027887 --tls --duration 130s --rate 300 --load 500 --readers 0 --faults loss,loss-everywhere,bursts,blackouts,reorder,narrow,block-udp,mtu,kill` failed on that.
  It passed after 346261f, which sends datagrams singly where the kernel will not segment them.

## Where it differs from a real network
- Jitter keeps packets in order, so under load it tends to its maximum. Reordering is a fault of its own.
- A device has no limit of its own on bandwidth, and does not push back on TCP. One thread carries all links, so a bulk transfer without `narrow` can delay the others.
- A restart is also a reboot: the node's kernel forgets its connections, and what it knew of paths.
- There is no IPv6, and no segmentation offload.
- An ordinary user was tried only by mapping root to another id, without capabilities. Our machine's `/dev/net/tun` is for root alone, so a real one gets proxies there, with the reason.

## Bringing it back
At 4f822e3, packets were the default wherever the system allowed them. Now they are used if the geography loses or delays single packets, if a flag such as `--lose` is given, or with `--network packets`.
So the tests and scripts that start a plain `perch dev` meet the network that they were written for, and need no namespaces.

`rough` has one packet in 500 a further 30 ms late. Others pass that packet. If they waited for it, a link with 40,000 packets a second would simply be 30 ms longer.

These runs have today's TCP transport, 200,000 keys, 2,000 writes a second, `in-order` clients and clocks within 1 ms. All are void, since the whole cluster had three busy cores and the generator was 2.6 to 4.5 ms late. No answer was wrong.

| worst region, ms | reads a second | read p99 | `PING` p99 | write p99 | changes of leader |
|---|---|---|---|---|---|
| `kestrel`, as packets | 20,000 | 6.1 | 5.9 | 306 | 0 |
| `rough` | 20,000 | 124 | 5.7 | 550 | 3 |
| `rough` | 10,000 | 74, 67 | 9.9, 7.6 | 572, 615 | 1, 4 |

The tests of takeovers in `lab/takeover` still have a small router of their own. They could run on this one, but that would change the network under a fault test, so they were only moved.

# Large datagrams, and fewer bytes at low rates

## The problem
[On separate machines](runs/writes-on-separate-machines.md), a tunnel that pays for each packet held the log to 166,000 writes a second, of 275,000. Its MTU was 60,000 bytes, and datagrams had 1,232.

## Options
| | verdict |
|---|---|
| Several sealed packets in one datagram | Not built. One loss would take most of a block. |
| Larger chunks | Not built. A chunk that had been cut large could not be sent again through a black hole, and windows count chunks. |
| Several sizes, up to 60,000 bytes | Not built. A block of the full log would have three or four such packets, and two or three of parity. |
| **A bundle of up to seven chunks is one packet and one shard** | Chosen. 8,266 bytes fit an MTU of 8,500. Windows, reports and resending stay as they are. |

- **A lane bundles from 10 MB a second on,** and until it falls under 5. That goes by the lane, so a snapshot does not thin the blocks of a light log.
- **Probes have numbers of their own.** On a clean link one lost packet can make the pacer back off, so a probe that vanishes must leave no gap.
- **Nothing is negotiated.** 6106633 drops a large probe unread, and is therefore never sent a bundle, nor the frame that answers a probe.
- **The socket forbids fragments.** A datagram of ordinary size that the kernel then refuses is sent again with them allowed, so narrow paths work as before. Other systems than Linux send no large datagram.
- **An address on the same machine gets none.** A peer of another region at such an address is behind a relay or an emulator, and loopback's MTU says nothing of what follows.
- **Reports never ride in a large packet.** They outlive a black hole, and tell of it. Bundles are also given up if over 3% are lost and three times as many as small packets, as when a tunnel fragments them.

## Results
Simulated, 40 MB a second over a round trip of 150 ms. Loss is of datagrams here. The figures for small packets are [the earlier ones](transport.md#the-log-at-275000-writes-a-second).

| | p99 beyond the distance, ms: small | large | bytes ÷ payload: small | large |
|---|---|---|---|---|
| clean | 2.0 | 2.0 | 1.23 | 1.17 |
| `rough` | 6.0 | 8.2 | 1.23 | 1.17 |
| 1% | 3.4 | 6.6 | 1.30 | 1.23 |
| 1% in bursts | 15 | 13 | 2.37 | 2.29 |

A link then carries 6,400 packets a second in place of 40,000. Through a simulated tunnel of 10,000 packets a second, a new leader's slowest message was 45 ms late.

Three real processes, joined by a bridge with an MTU of 9,000 and no delay, took 20 MB of writes a second for 3 s in each row. One follower ran 6106633. The machine was busy.

| | packets to the new follower | to the old | slowest write, ms |
|---|---|---|---|
| as it is | 12,431 | 61,458 | 84 |
| its bridge port turns to 1,500 in silence | 54,860 | 61,799 | 43 |
| 5 s after that is undone | 12,852 | 62,129 | 38 |
| the leader's own MTU falls | 54,308 | 62,355 | 31 |

**Nothing here ran through a real tunnel, or at 275,000 writes a second.**

## What went wrong on the way
- The receiver took a black hole for an outage, and asked for late parity for five minutes: 2.5 times the payload. Losses just after the last bundle no longer count as one.
- The sender took it for 57% loss, and added parity to its resending. A report also has room for only 128 gaps, so some chunks waited longer: 382 ms on a round trip of 300. It now sends all that is in flight again at once, which gives 326.

## Buffers
A node asks for 8 MiB each way, and root gets that. Any other user gets `net.core.rmem_max`, which is 4 MiB on our kernel and 208 KiB on many others. The full log fills that in about 5 ms.
The service has no privilege, so the Debian package now has a file for `sysctl.d`. Elsewhere the node warns, as before. Where UDP is blocked, TCP's send buffer still bounds the log.

## Fewer bytes at low rates
At 2,000 writes a second a link carries 250 reports a second, of 220 bytes, and each was sent three times. But a repeat rides with the next report, which replaces it.
To drop it would leave a gap in the lane, and the next change of a node's debts would wait a round trip behind that gap. So the repeat now holds a filler of five bytes under the same number.
The last report before a lull is repeated whole. A peer hears the same news at the same time, and 6106633 reads the filler.

One build, with and without that, on real processes and two busy cores, in single runs:

| | all links, MB/s | a follower's datagrams, MB/s | the leader's |
|---|---|---|---|
| whole repeats | 10.3 | 1.34 to 1.52 | 3.0 to 3.5 |
| fillers | 8.7 | 1.04 to 1.19 | 3.1 to 3.4 |

**The total is noisy.** Other runs took 7.8 and 10.1 with fillers, and 7.6 and 8.4 at about 6106633. Only the follower's fifth is clear.
The leader's log takes over twice its payload at this rate, since a block of 4 ms has two packets, and two of parity. Longer blocks would delay repairs on `rough`, so they were not tried.

An idle node of `perch dev` took 8.2% of a core and was scheduled 2,700 times a second. With UDP blocked that was 6.4% and 2,600. Its profile is flat: the loop, the sender, the receiver and Go's scheduler have a sixth each.
Nearly all of it follows from renewals each 50 ms and probes each 25, which set the time of a takeover. We changed nothing there.

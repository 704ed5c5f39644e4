# On links that lose packets, a takeover can take over a second

Status: partly fixed.

Found by the review that listed the bugs of 580e070.

## How it showed
One packet in a thousand was lost between regions, under 5,000 writes a second. Up to one pause of the leader in three took over 1 s. Leaders were also replaced with no fault, and leases lapsed.

## The cause
`ss -ti` and the nodes' logs, in real runs, showed two things.

- **CUBIC's windows were full.** After a few losses, log lanes had 50 to 160 packets, and control lanes as few as 22. A lane turned to BBR only once it had suffered, and a new leader was slow to send its backlog.
- **Each loss stops a connection for over a round trip.** A peer counts as silent after 140 ms, so one lost report was enough to bar a holder or lapse a lease.

## The fix
- A far lane has BBR from its first write, and [its window is opened](large-value-breaks-promise-5.md#the-second-fix-windows-that-are-open). BBR's pause, for which [it was given up](../tcp.md#the-tail-was-bbr), is avoided:
  a lane with no backlog starts BBR afresh every 4 s (`transport/congestion.go`).
- For 30 s after a loss, control messages also go by the read lane's connection (`transport/copies.go`). Reports are thinned to one in 15 ms there.

Neither can change an answer. The first changes only when bytes leave. The second repeats and reorders messages, which the protocol allows, and the simulator's random faults do.

Real processes over delayed packets, `kestrel` distances, 0.1% loss, 5,000 writes a second, on four cores of a busy machine:

| | pauses over 1 s | the worst, ms | lapsed leases for each pause | needless takeovers |
|---|---|---|---|---|
| 9c4e987 | 4 of 28 | 1,575 | 5.9 | 10 |
| BBR and open windows | 0 of 26 | 841 | 7.8 in 6 pauses | 3 in 6 pauses |
| and copies | 0 of 26 | 778 | 1, the paused node's own, in 6 pauses | 0 in 6 pauses |

## The second fix: datagrams
Between regions, nodes now use [a transport that repairs loss with parity](../transport.md). At 1% loss and 5,000 writes a second, four pauses on real processes took 561 to 577 ms, with no needless takeover.

## The third fix: losses on all links excuse the leader
Over TCP a lost probe or echo made a healthy leader seem slow. It is now [excused if most other links lose packets too](../narrow-links-after-a-fault.md#other-stalls-mended-at-the-same-time) (`TestLossesOnAllLinksUnseatNoLeaderOverTCP`).
Silence is excused no longer than before. A leader whose log alone is dead is replaced up to three round trips later on such a network.

## What is still open
All of this holds only where UDP is blocked, and promise 5 [now leaves such links out](../log-transport.md#promise-5-needs-udp-where-packets-are-lost). There a lost packet stops its lane for over a round trip. A takeover on `far` has 150 ms to spare, and one loss costs 385.
On `kestrel` it has 450, and a loss costs 90 to 335. At 5,000 writes a second a new leader sends each voter a backlog of about 200 packets, so at 1% seven of its links in eight lose one.

- **At 1% loss,** four pauses of four took 1.0 to 1.4 s, with or without the copies. The log's lanes have no copy, and a write waits for several of them in a row.
  A second copy of the log would hide that, but would double the load on a link that loses packets because it is full. It was not tried.
  With 500 writes of 1,200 bytes a second, five later pauses took 0.78 to 0.88 s.
- **With voters 300 ms apart,** a takeover has little time to spare, and one lost packet uses it up. At 0.3% loss, about half of the simulated takeovers take 1 to 1.6 s. 5f1066c does the same.
- **Without BBR** in the kernel, or on a link of under 3 MB a second, a lane's window is as it was. That was not measured again.
- At 2% on `far`, a healthy leader was still replaced once in 30 simulated seconds.

Only parity across many connections could hide TCP's repairs. At 25,000 writes a second a link carries 3,000 packets a second. At 1%, 30 are lost, and each stops its connection for about 0.25 s.
So seven or eight are stopped at any time, and parity for 8% would need about a hundred connections to each peer. That was not built.

## The tests
`TestWhilePacketsAreLost` in `internal/lab/takeover` is the case above, and runs with `-idle`. `TestAFarLaneHasBBRFromItsFirstWrite`, `TestBBRStartsAfreshBeforeItWouldStopUnlessTheLaneIsBehind` and
`TestAReportArrivesTwiceOnceAFarLaneHasLostAPacket` in `internal/peer/transport` fail without their fixes.
`TestLeaderPausesWhilePacketsAreLost` in `internal/lab/sim` has 2% loss, and `TestFarLeaderPausesWhileFewPacketsAreLost` 0.3%. Both pass over datagrams.
`TestLeaderPausesWhileTCPLosesPackets` plays the same with UDP blocked, and is expected to fail.

`FuzzPeerInput` demanded that each message arrive on its own lane. It now also allows a control message on the read lane, and nothing else.

**Second reading.** We read how reports, renewals, grants, promises and rewinds are taken twice or late, and found no fault. The simulator's random faults repeat up to 30% of messages.
We also played 200 seeds in which every control message came a second time, up to 0.4 s late, and all passed. The changes to `FuzzPeerInput` and the two older tests of congestion take nothing else away.
`internal/lab/takeover` passed three runs on one core beside three busy loops. We ran no kernel without BBR and no narrow link.

## The cost
Copies are about a hundred small messages a second to each peer, while losses last. Forwarded reads share their connection, and so wait for a lost packet more often.
A node of peer version 7 would hang up on a copy, but version 8 refuses such a node anyway.

## What failed
- Keeping the ways between all voters ready under CUBIC made this worse: 19 of 28 pauses missed, against 4 of 12 at 580e070. Turning only such lanes to BBR, once they had lost packets, brought that back to 6 of 20.
  Near and narrow lanes still do so.
- BBR that is never restarted, on links of 15 Mbit/s that were 70% full and lost nothing, raised the p99 of writes from 0.4 s to about 1 s every ten seconds.

# A short test of datagrams, detours and stop times

Three runs on real processes at 027df92, by someone who wrote none of the code. They found no wrong answer.
They are weak evidence: each lasted about a minute, under light load, and was run once.
All three shared six cores of a busy machine.

## What was run
```
perch verify --geography rough --readers 0 --duration 60s --load 2000 --rate 500 --seed 1 \
  --faults block-udp,black-hole,reorder,bursts,restart,pause-leader
perch verify --geography random-7 --max-clock-offset 50ms --readers 1 --duration 60s --load 1000 --rate 500 --seed 2 \
  --faults cut-link,delay,pause-leader,slow-sync,kill,block-udp
perch bench --geography rough --keys 5000 --reads 2000 --writes 1000 --fault pause:leader:2s --trials 6 --seed 3
```

| | faults | reads, writes answered | refused, unknown | verdict | slowest resume after a leader's pause |
|---|---|---|---|---|---|
| `rough`, 5 nodes | 13 | 28,560, 9,683 | 241, 65 | all five promises and the order of pipelines held | 586 ms, of 2 pauses |
| `random-7`, 10 nodes | 14 | 29,144, 10,003 | 105, 47 | the same | 781 ms, of 1 |

In mid-run, UDP was blocked everywhere, for one region, and one way. Datagrams above 576 and 1,000 bytes were dropped, and up to 29% of packets were reordered.
No pause of the leader was scheduled together with another fault.

The third run was **void**: its generator sent 1% of requests over 16.7 ms late. Writes resumed in 562 to 651 ms in its six takeovers, with no failed request or wrong answer. Do not quote these as measurements.

## What was read
`peer/parcel`, `replica/parcels.go` and `peer/transport/ways.go`, once. No way to a wrong value was seen: `Restore` takes only bytes that the receiver has itself hashed, and otherwise drops the message.
Its callers, and the way from there to the disk, were not read.

## Not tried
- Parcels: no run was aimed at large values.
- TLS, IPv6, host names, a taken UDP port, a changed address, a removed member that goes on sending.
- UDP blocked from the start or flapping quickly, duplicates, narrow links, snapshots beside the log.
- Memory during a long pause.
- Detours through two peers. Promise 5 beside large values, cut links or a second sick voter, or at 25,000 writes a second.
- Stop times as such: read p99 on random geographies, a leader that keeps moving, writes that stay slow after a fault.

# A queued read showed a key beside a value from after its deadline

Status: fixed.

Found by a reading of the code, by someone who did not write it. It was reproduced in the simulator and in a test of the server, and not on real processes.

**How it showed.** `MGET k other` waits behind another read of its connection. Meanwhile `k` falls due, and another client then sets `other`. The reply had both values, which never existed together. So had `GET other` and then `GET k`.
`KEYS` and `SCAN` made the same mistake: they listed `k` beside a key that was created after its deadline.

**Cause.** Each judged deadlines by its arrival, but read the state of its turn.

**Fix.**
- A queued read also goes by the state's clock. If that has passed one of its keys, the read has *lapsed*, and goes through the log. All the reads behind it go with it: see `sequence/lapsed.go`.
- A scan's first try takes the saved clock from the same iterator as its keys, and goes by that. [Its later tries do not](scan-lists-a-key-that-fell-due-meanwhile.md).

The clock for reads on full disks, and the time of a connection's last write, were special cases of this, and are gone. No logged command has changed.

**What failed.** The state's clock alone [stalls the queue again](expiring-keys-stall-a-connections-reads.md): 100 simulated reads took 3.5 s, and now take under 0.3.
To end the lapsed keys together was not built. Others lapse during that trip, so the queue would still move only as far as the next of them.

**Tests.** `sim.TestAQueuedReadShowsNoKeyBesideAValueFromAfterItsDeadline`, `TestReadsThatLapseInAQueueTravelTogether` and `TestAScanShowsNoKeyBesideOneFromAfterItsDeadline`, and those in `server/lapsed_test.go`. The mutants are `lapsed/*`.
The simulator's connections now judge queued reads by their arrival, as the server does.

**Cost.** A connection that reads many keys as they expire sends some of its other reads through the log too, up to 8,192 at a time, of which 48 may be large.
On `perch dev`, one connection at apn-1 sent 2,000 `GET`s a second among 20,000 expiring keys, beside 50 writes a second. None failed. Each figure is of one run, on crowded cores.

| the keys fall due over | 918943ab: median, p99 | now |
|---|---|---|
| 60 s | 294 ms, 531 ms | 307 ms, 712 ms |
| 10 s | 373 ms, 562 ms | 451 ms, 811 ms |

# A clock that was known to be bad was trusted again when its links turned slow

Status: fixed.

Found by a tester who wrote none of the code, in [a check from outside](../runs/outside-check-10.md).

**How it showed.** `max_clock_offset` was 50 ms, and one node's clock was 200 ms behind. The node had noticed, and did not rely on it. Then its links were delayed one way.
It logged that the clock was back within the bound, and gave 4 stale reads in one run and 11 in its repeat. The clock broke the operator's promise, but the node had had the evidence to be safe.

**Cause.** A delay on one way shifts the measured offset by half of it. A comparison remembers only ten exchanges, so ten slow ones overruled the quick ones, although they did not contradict them.

**Fix.** No estimate overrules a proof any more: see [proofs against a clock](../clock-proofs.md), which also has the tests and the cost.

**Attempts that failed.** At first any exchange that set the clocks apart was kept. A tester found two faults in that. A link that slowed by degrees moved the evidence along with it, and reads were stale again.
And a lopsided link left healthy nodes calling their clocks bad for as long as it stayed slower. Right clocks can never give a proof, so keeping only proofs mends both.
The second rule allowed only for half of the extra time. The next tester made one way much slower and the other a little quicker, as a new route may, and reads were stale in five rounds of five.
The third let each slightly slower proof replace the last. A queue that filled slowly, and then changed ways, cleared the clock in 10 rounds of 12. The fourth kept the quickest proof until a slower exchange contradicted it.

The last tester got stale reads from that in two more ways, each with a clock outside its bound.
- A link turns lopsided, and its round trip stays the same: from 130 ms each way to 261 and 1. Only a slower exchange is held against the proof.
- A bad clock drifts closer, and its route then changes. The old proof no longer agrees with the new exchanges, though the clock is still far out. The third rule passed one such case that the fourth failed.
  A trial that kept the latest proof's offset with the quickest proof's round trip mended that case, but not its relatives. It came too late to be tested in full.

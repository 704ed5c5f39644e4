# A clock that was known to be bad was trusted again when its links turned slow

Status: fixed.

Found by a tester who wrote none of the code, in [a check from outside](outside-check-10.md).

**How it showed.** `max_clock_offset` was 50 ms, and one node's clock was 200 ms behind. The node had noticed, and did not rely on it. Then its links were delayed one way.
It logged that the clock was back within the bound, and gave 4 stale reads in one run and 11 in its repeat. The clock broke the operator's promise, but the node had had the evidence to be safe.

**Cause.** A delay on one way shifts the measured offset by half of it. A comparison remembers only ten exchanges, so ten slow ones overruled the quick ones, although they did not contradict them.

**Fix.** A comparison keeps the quickest exchange that has proved the clocks apart, by more than the bound and half its round trip. A slower one clears them only if the two contradict each other, each being wrong by at most half its round trip. The proof's offset then decides which node gives way.

**Attempts that failed.** At first any exchange that set the clocks apart was kept. A tester found two faults in that. A link that slowed by degrees moved the evidence along with it, and reads were stale again.
And a lopsided link left healthy nodes calling their clocks bad for as long as it stayed slower. Right clocks can never give a proof, so keeping only proofs mends both.
The second rule allowed only for half of the extra time. The next tester made one way much slower and the other a little quicker, as a new route may, and reads were stale in five rounds of five.
The third let each slightly slower proof replace the last. A queue that filled slowly, and then changed ways, cleared the clock in 10 rounds of 12. The tester who found that proposed the present rule, and nobody else has attacked it.

**Tests.** `sim.TestR9SlowerLinksDoNotClearABadClock`, and in `clocktrust`, `TestSlowerLinksDoNotClearAClockThatWasFoundOut` and the five after it, with five mutants. The tester's case passed in two runs of two.

**Cost.** If a clock is set right by less than about a round trip, and its links have turned over 5 ms slower since the proof, it can go on counting as bad until they are quick again, or the nodes restart. Reads there then wait for all of a write to their key. [A healthy peer can be the one that counts as bad](bug-old-proof-blames-a-good-clock.md).
Links that are lopsided before a proof, as at a node's start or when the excess is under half the round trip, can [still hide a bad clock](../docs/hot-keys.md#what-cannot-be-noticed).

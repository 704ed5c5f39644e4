# A proof against a clock stands until a proof ends it

## The problem

An exchange with a voter gives the clocks' offset only to within half its round trip. Usually a node takes the middle, which is an *estimate*. If even the nearer end is outside the bound, the
exchange is a *proof*. Four rules in a row let a later estimate overrule a proof under some condition, and a tester met each condition with a change of route, and got
[stale reads](bugs/slow-links-clear-a-bad-clock.md). The last rule also left the proof with the innocent node, which then [blamed its own clock](bugs/old-proof-blames-a-good-clock.md).

## What we tried

A prototype of 30 lines had two rules. A node that distrusts its clock keeps the latest proof against each voter, until an exchange acquits the clocks, its own clock steps back, or it restarts.
A node that trusts its clock keeps none. That passed both bugs' tests, and a property test over arbitrary links. Reading it against other histories, we found four that it gets wrong.
Each has a test in `clocktrust/proof_test.go`, and a mutant that takes the mend out.

| history | the prototype | now |
|---|---|---|
| Only the nearest voter's link is short enough for a proof. That voter falls silent or restarts, and the other links turn lopsided. | Trusts the clock again, since one voter that does not rely on its clock is outvoted. | A proof *convicts* once a majority of voters is nearer to the other clock. It then bars trust by itself. |
| A good clock gives way to a known bad one while the other voters pause, and the bad one is mended just then. | The good node has a fresh proof, and says that its clock is bad until it restarts. | No proof is kept against a clock whose node has conceded. |
| A wrong time daemon is silent for a moment. | Forgets its proofs. | Keeps them. A jump in the daemon's time counts as a step. |
| The clock is set right while the voter that gave the proof is dead. (Only a danger once a proof convicts.) | Cancels a proof at that voter's next answer. | Cancels it at the step. |

A tester then got lasting stale reads from that version on real processes, with two neighbours whose every exchange was a proof, and a third voter behind one lopsided link.

| history | then | now |
|---|---|---|
| The neighbours disagree while the third is paused. Then the good one is paused, and the third wakes. | The bad one is trusted again: its proof had convicted nobody, and its voter was silent. 27 of 31 reads were stale. | Any proof bars a node from gaining trust. Each grant says whether its node still *defends* its clock, and only a concession ends the proof. |
| No fault. One neighbour drifts, and the lopsided link gives each of the two a majority. | Each waits for the other to give way, for ever. We had seen this case and dismissed it, thinking that both would only flap. | A trusted node gives way after a second of proofs against a clock that is still defended. Neither returns, since neither concedes. |
| One neighbour steps by 1 s and is mended, all while the third is paused. | The good one says that its clock is bad until it restarts. | An exchange that is further from the proof than links and slewing explain shows that the other clock has stepped. That ends a proof which has convicted nobody. |

The tester's first history still failed once after that: the third voter's late answers, as it woke, convicted the good clock. Only proofs and steady links convict now.
Another draft let a trusted node keep its proofs too. A clock that was wrong for 200 ms would then have cost every other node its trust for good.

Not built:

- **Ending a proof when the voter restarts.** A rolling restart would then clear a bad clock behind lopsided links.
- **Measuring slews against `CLOCK_MONOTONIC_RAW`,** so that a slew could cancel a proof as a step does. That clock drifts by up to 200 ppm, so after some minutes it would cancel a proof by itself.

## The cost

A clock that was proved wrong and is then *slewed* back stays distrusted until its node restarts, unless its links are short enough to acquit it: half the round trip must be within the bound.
So does a good clock that a majority of bad ones outvoted, and one of two clocks that disagreed while no majority was heard, if the other is then mended by less than a round trip. Reads there wait for whole writes. The log's warning says to restart.

What no rule can see is an excess of under half a round trip on a link that is lopsided from the start. The exchanges are the same as those of good clocks.

## A test that changed

`misleadClock` in the simulator hides a wrong clock from every exchange, so that other guards can be tested. It let the grants that were already in flight through, and those are now proofs for good.
It drains them first. Its three tests assert what they did, and their mutants still fail.

# Beside an old side on an earlier release, only the true cluster stopped

Status: fixed.

Found by a test of [the rule for two sides](../two-sides.md) on real processes, by someone who did not write it. No release had it.

**How it showed.** A machine was rolled back with its program, and grew a side of three voters. When the sides met, the upgraded true cluster refused all clients and the old side served, in 3 runs of 3.

**Cause.** The cluster meant to stop both sides, but earlier releases ignore that.

**Fix.** A peer's word stops both sides only if it comes in a Proof without signatures, which earlier releases never send. Beside those, [both sides serve](old-side-without-evidence-serves-on.md), as they did before.

**Rejected.** To send a stop that earlier releases obey. Nothing lifts that, and their side may be the true one.

**Test.** `sim.TestR21TheClusterDoesNotStopAloneBesideAnEarlierRelease`, with a mutant.

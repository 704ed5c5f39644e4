# When all delays triple at once, a needless takeover can time writes out

Status: open.

**How it showed.** In the simulator on `far`, every round trip grew from 300 to 900 ms in one instant. In seed 100 of `TestDelaysTriple`, and in no other of the first 100, six writes at one node failed.
At 580e070 none of those seeds failed. No answer was wrong.

**Cause.** For 300 ms no message arrives anywhere. Each voter takes that for the silence of a majority, and asks for a new leader. At such distances the takeover takes about 2.7 s, and a write may wait for 3.
That takeover could happen at 580e070 too. We have not found which of the later changes, if any, made it slower.

**Not tried.** A voter that hears nobody at all could wait longer before it suspects the leader, since a takeover needs a majority anyway.

**Test.** `TestAStepInAllDelaysFailsNoWrite` in internal/sim plays that seed, and is expected to fail.

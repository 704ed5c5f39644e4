# Pipelined pops failed with "values grew", although nothing grew

Status: fixed.

Found by a test of the commands by someone who did not write them.

**How it showed.** Up to 659 of 1,000 pipelined `ZPOPMIN key 100` failed.

**Cause.** A rehearsal that met a page which an earlier pop had just freed ended at once, and still counted as finished. So the allowance was far too low.

**Fix.** Such a rehearsal counts as unfinished, and the command is then taken to need the most. From feature level 1, [the log also covers a wrong estimate](pipelined-script-fails-on-an-idle-cluster.md).

**Tests.** `kv.TestAPopIsAllowedEnoughAlthoughAnotherOvertakesItsRehearsal`.

**Cost.** Such a pop may wait for room.

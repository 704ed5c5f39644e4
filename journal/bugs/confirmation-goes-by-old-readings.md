# Confirming clocks just as they are mended deletes keys

Status: fixed.

Found by [the seeded search over clocks and starts](start-goes-by-a-wrong-clock.md), in 4 of its first 300 runs.

**How it showed.** During a hold the clocks were put right, and `perch clocks confirm` came within half a second, as from a script. The log believed the wrong time, and writes deleted keys with weeks left.

**Cause.** The leader goes by the quickest of its last ten readings of each clock. They still showed the wrong time, and agreed on it.

**Fix.** A confirmation waits for readings that began after it (`clocks/confirm.go`). It is refused if they show another time than the operator has seen.

**Cost.** The command takes a round trip and a beat longer.

**Test.** `sim.TestR41ConfirmingClocksJustAsTheyAreMendedEndsNoKey`, with a mutant.

# An import reported success with a value from a line that was no longer in its input

Status: fixed.

Found by the developers, while they mended or reread related code.

**How it showed.** An input set a key twice, and the second line was wrong. The import was stopped just after it had sent that line. The operator took the line out, and ran the command again.
That run went on from the saved place, which lay between the two lines. It reported success, and the key kept the wrong value. The guide promises that every key then has its last line, whatever input earlier runs had.
We saw it in the simulator, and on real processes with 208,000 lines and `kill -9`.

**Cause.** A place's hash covered the input through the stretch of the last acknowledged line. The run could already have sent later stretches, and nothing checked those.

**Fix.** Before it sends any of a stretch, an import waits for its earlier writes, moves the place to the start of that stretch, and syncs the place file's folder. A change to any line that
may have been sent is now refused, with the advice to delete the place file. Mending a bad line still goes on from that line.

**Test.** `sim.TestAnImportDistrustsAPlaceBeforeLinesThatHaveChanged`, with the mutant `import/place_covers_all_that_was_sent`. No test cuts the power of the importing machine.
The simulator's stretches are tiny, so with the new wait its random seeds reach three older guards less often, and one not at all. Those mutants now have scenarios:
`TestAnImportSavesNoPlaceBeyondAWriteThatIsLost` and `TestAnImportIsNotUndoneByALateWrite`.

**Cost.** With a place file, each stretch waits for one write's time and one sync. There are ten stretches in the first 256 MiB, and then one in each.

**A fault of the simulator.** The fix moved the draws of `TestImportSeeds`, and seed 132 then failed. Its operator told a voter to recover in the very instant that it had started, and the voter rightly refused,
having heard nobody. The operator now looks again later, within the same limit of time. See `TestTheOperatorWaitsForAVoterThatHasJustStarted`.

**Second reading.** The simulated operator was wrong, and the test is as strict as it was. In seed 132, a voter that had been told to leave gave up after 5 s, and was started again in the instant of the operator's first look.
Its refusal changed nothing, and a real operator would have repeated the command. The wait for the next look comes out of the same 30 s, the conditions for a recovery are the same, and a refused order still fails the run.
Without the change, that seed and the new scenario both fail with that refusal. With it, the seed recovers at the next look.

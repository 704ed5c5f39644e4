# A reader that the cluster file puts in a distant region stayed without a lease

Status: fixed.

Found by the developers, with the simulator's random seeds.

**How it showed.** In seed 1090356 of `TestOperatorSeeds`, in work that did not land, a reader stayed on probation for over 30 s after the last fault. It forwarded its reads, and no answer was wrong.
The simulated operator had given it the region of two readers that were 300 ms away.

**The cause.** Readers did not measure the way to each other, and took two of one region to be 1 ms apart. This one took the log from such a neighbour, so it seemed 150 ms late for as long as writes came.
That is too little to lose a lease by, and too much to end a probation.

**Fix.** A reader without a lease times the way to the reader that feeds it. If the round trip is over 50 ms, it takes the log from another node, and voters know how far they are from each reader.
It goes on timing that neighbour, and returns to it if the delay passes. Only the choice of a feed changes, on which no answer rests.

**Test.** `TestReaderInTheWrongRegionGetsItsLeaseBack`, which fails under the mutant `R12/distant_neighbour`.

**Cost.** Five more renewals a second from such a reader. One that is over 50 ms from its neighbours fetches its own copy of the log.
While a reader in the wrong region keeps its lease it measures nothing, and writes wait for its longer way, as before.

**Second reading.** With three readers the stall came back. The misplaced one was 80 ms away, and the second kept its lease although it took the log from there. The third turned to the second, was as late as before, and stayed on probation.
A reader without a lease now times the way to its feed's feed too, and passes by a neighbour that is fed from afar (`TestReaderBehindOneInTheWrongRegionGetsItsLeaseBack`, mutant `R12/neighbour_with_a_distant_feed`).
Round trips from 52 to 120 ms then passed, whichever reader was paused. The renewals ask for no lease, so a reader that answers one owes nothing.

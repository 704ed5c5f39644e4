# A small node passed its `--memory` under plain writes

Status: fixed.

Found by the review that listed the bugs of c38c3840, and shown on a real process.

**How it shows.** A sole voter with `--memory 128MiB` took values of 8,000 bytes. It was 144 MiB resident after 40 MB of them, and peaked at 166 MiB after 760 MB.
47 MiB were pages of the executable, which the kernel can drop. The rest was 97 MiB at first and reached 114, and it had not clearly stopped rising.

**Cause.** `shareMemory` leaves a quarter of so small a bound, 32 MiB, for the executable, compactions and the allocators' waste. The executable alone takes more. `leaveHeadroom` also lifts the heap's limit, on purpose, once what is live comes near it.

**Fix.** The least `--memory` is 256 MiB. The store had only 41 MiB of the 128, so the excess could not come out of that, and a smaller heap traps a node that has fallen behind in its collector.
The default is no less either, and a node does not start by default in a container that is smaller. We had held back because this stops nodes that run today. But their flag promised what they could not keep.

With the usual shares, a node of 256 MiB peaked at 245 to 254 under writes, and at up to 289 in a start that redid the last writes of a larger run. So at least 96 MiB are now left unshared, in place of 64, and the store has 49 in place of 81.
With 80 such starts took 258 and 259. To give memory back before the redo saved 5 MiB, and to collect sooner during a start saved nothing.

**Test.** `node.TestTheSmallestNodeStaysWithinItsMemoryUnderWrites`, which was expected to fail. It goes by the least setting.

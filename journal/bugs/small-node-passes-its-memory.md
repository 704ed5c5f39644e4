# A small node passes its `--memory` under plain writes

Status: open.

Found by the review that listed the bugs of c38c3840, and shown on a real process.

**How it shows.** A sole voter with `--memory 128MiB` took values of 8,000 bytes. It was 144 MiB resident after 40 MB of them, and peaked at 166 MiB after 760 MB.
47 MiB were pages of the executable, which the kernel can drop. The rest was 97 MiB at first and reached 114, and it had not clearly stopped rising.

**Cause.** `shareMemory` leaves a quarter of so small a bound, 32 MiB, for the executable, compactions and the allocators' waste. The executable alone takes more. `leaveHeadroom` also lifts the heap's limit, on purpose, once what is live comes near it.

**Test.** `node.TestTheSmallestNodeStaysWithinItsMemoryUnderWrites` is expected to fail.

**Why it is open.** No fix was built. The store has only 41 MiB of the 128, so the excess cannot come out of that. A smaller heap traps a node that has fallen behind in its collector, and holds fewer tokens.
To raise the least `--memory` would stop nodes that run today.

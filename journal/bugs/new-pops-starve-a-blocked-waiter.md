# New pops starved a blocked waiter

Status: fixed.

Found by a test of the commands by someone who did not write that code.

**How it showed.** A worker gave a token back and asked again in one pipeline. Another timed out after 8 s, while 357 to 467 later pops were served.

**The cause.** A pop made its first attempt without a look at the line. A waiter whose attempt found nothing went to the back.

**The fix.** A pop that finds others waiting joins them first. It makes an attempt when it is called or its time is up, at once if it is malformed, and within 0.5 s if a key has another type. A waiter that finds nothing keeps its place.

**The test.** `server.TestANewPopGoesBehindThoseThatWait`, `TestAPopBehindOthersGetsWhatNeedsNoTurn` and `server.TestAnEdgeServesItsWaitersInTurn`.

**What is left.** A new pop [can pass one that waits at another node](new-pop-passes-waiters-elsewhere.md). The attempt at a time-out can pass any. Without that attempt, a null might contradict a read.

**The cost.** Such a pop replies null one write's time after its time-out.

# A new load is held back for 10 s after a brief delay

Status: open.

Found by a tester of [the pace](../pacing-by-debt.md), on real processes.

**How it shows.** 12,000 writes a second had begun half a second before. Round trips rose by 180 ms over a second, and were normal a second later. For 10 s, writes then took over a second, and 15,000 to 25,000 were refused. Without a pace, none was.

**Cause.** The transport really carries less while its round trips rise, and a queue of 600 ms grows. `debt.Path` takes that rate for the way's limit, and tries a higher one only slowly. A load that has been carried for some seconds is spared, for about 15 s of such a spell.

**What was tried.** A limit is lifted if its queue shrinks faster than the pace explains. That mended this case. But in a real overload, closed windows drain a long queue just as fast. Single origins then lifted their limits and took the others' parts, and the queue came back for good.
So the rule applies only to queues under 300 ms (`debt.TestALimitIsLiftedIfItsQueueGoesAtOnce`). Origins that shared one limit could probably try a higher rate sooner.

**Test.** `debt.TestALimitIsLiftedIfALongQueueGoesAtOnce` is expected to fail.

# Why leases lapsed at 100,000 writes a second

Five voters on separate machines of eight cores had 100 million keys in 1,792 MiB, at 2558a959. Three lost their leases, although a fifth or more of their processor time was idle. We guessed that the applier was waiting for the disk. It was not.

| in one traced second on each voter, ms | |
|---|---|
| the applier waited for input | 359 to 773 |
| for the disk | 30 at most |
| for a shard's lock | 19 at most |
| the saver of the state was idle | 936 or more |

**The likeliest cause is the leader's pacer.** It took the links to just those three voters for full, at 10.5, 13.6 and 25.8 MB a second. The log needed about 16. The voter that was still behind had saved all that it had received, and its link showed no loss.

The links ran through a tunnel on busy hosts. We do not know whether that was really so narrow, or a short stall passed for a queue. In another run a voter lagged although its link was not taken for full, so there is a second cause. The same load over TCP would tell more. Nothing was changed.

**A lapse feeds itself.** A node without a lease forwards its reads. They took 35% of its loop's time and 23% of the leader's, whose loop ran for 844 ms of the second.

More room for the table was not tried. By a rough estimate, twice as much would take misses from 25% to about 21%, and the collector would run three times as often.

# A blocking pop in doubt made go-redis repeat its pipeline

Status: fixed. [One deadline](../pipeline-deadline.md) has since replaced the times and most of the tests below.

Found by a test of the clients on real processes, by someone who did not write the code. [An earlier fix](edge-drops-a-popped-element.md) caused it.

**How it showed.** go-redis sent `INCR done` and `BLPOP jobs 1` to an edge, while two of three voters froze for 6 s. Both ran twice, with no error.

**Cause.** A pop in doubt had no deadline. go-redis gives a pipeline 3 or 5 s, whatever its pops' time-outs. A pop that waited at a frozen node could also outlast its own time-out by 2.75 s.

**Fix.** Behind another write of go-redis, or of redis-py from version 6, an attempt ends [before its client's time-out](one-leader-pause-loses-a-pipelined-pop.md): see `edge/patience.go`. A wait for elements ends 250 ms after the pop's time-out.

**Tests.** `edge.TestAPopInDoubtDoesNotLetItsClientRepeatAnotherWrite` and `TestAFrozenNodeDoesNotMakeAPopOutlastItsTimeOut` each have a mutant. The simulator does not run this.

**Cost.** Such a pop gets `UNKNOWN`, even if its client had a longer time-out. It lost its element, until that was [put back](../putting-back.md).

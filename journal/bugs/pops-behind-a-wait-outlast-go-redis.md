# Pops behind one that had waited outlasted go-redis

Status: fixed.

Found by a test of the fixes for clients on real processes, by someone who did not write them. [An earlier fix](pipelined-blocking-pops-lose-elements.md) left it.

**How it showed.** With regions 200 ms apart, go-redis sent `INCR` and 20 times `BLPOP jobs 4`. The jobs came after 3 s. Seven were lost, and the `INCR` counted twice.

**Cause.** Pops had 2.25 s on top of any wait for elements.

**Fix.** Nodes and edges start no further pop just before the client's time-out, and refuse the pipeline's remaining writes. The margin is twice what its pops have taken apart from waits, and at most 750 ms: see `sequence/delay.go`. A fixed margin would refuse pipelines that need only a millisecond more.

**Test.** `sequence.TestPopsBehindAWaitEndBeforeTheirClientsTimeOut` has a mutant. The calls from the node and the edge were checked only on real processes.

**Cost.** Clients that were given a longer time-out get these refusals too. Edges now have [a rule of their own](late-pop-outlasts-its-pipeline.md).

# A pipeline of blocking pops lost its elements, with no fault

Status: fixed. [One deadline](../pipeline-deadline.md) has since replaced the rule below.

Found by a test of the clients on real processes, by someone who did not write the code.

**How it showed.** With regions 200 ms apart, go-redis sent one `INCR` and 40 `BLPOP`s of a full list. It timed out and resent them three times. 68 jobs left the list, none was received, and the `INCR` counted four times. A node did the same as an edge.

**Cause.** Pops run one at a time, and each gave the commands behind it their time afresh, even if it had not waited for an element.

**Fix.** For go-redis and redis-py from version 6, only a wait for elements is excused. Once pops have otherwise held up a pipeline for 2.25 s, its remaining writes get `TRYAGAIN`: see `sequence/delay.go`. The same run now receives all 7 jobs that it takes.
To run the attempts side by side would let a later pop take an element while an earlier one still waits.

**Tests.** `edge.TestWritesThatPopsHaveHeldUpAreRefusedOnlyIfTheirClientTimesOut` and `server.TestWritesThatAPopHasHeldUpAreRefusedOnlyIfTheirClientTimesOut` each have a mutant. The simulator does not run this.

**Cost.** Those libraries get the refusals even if they were given a longer time-out. `BLMPOP … COUNT` takes many elements in one write's time.

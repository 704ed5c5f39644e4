# The edge dropped elements that it had popped for waiting clients

Status: fixed.

Found by a test of the edge and the Go client by someone who did not write them.

**How it showed.** Two of three voters froze for 3.5 s. Ten consumers in `BLPOP jobs 0` got `UNKNOWN`, and all ten elements left the list.

**Cause.** Each attempt of a pop had the deadline of any write. The edge went on to learn its outcome, and threw that away. The Go client did the same at `Options.Timeout`.

**Fix.** An attempt that may have taken an element is sent again until the pop's own time-out, and 9 s beyond it. That holds for lone, pipelined and tagged pops, and in the Go client. An attempt that no node has taken is still refused in the usual time. The edge also keeps a write's large reply when its memory is short.

**Test.** `TestAPopWaitsForTheOutcomeOfItsAttempt`, in `relay` and in `client`, fails without the fix.

**Cost.** In an outage a pop with a time-out can reply up to 9 s late. We chose that over a lost element: go-redis waits 10 s beyond the time-out. [A later fix](long-outage-loses-a-popped-element.md) removed that limit.

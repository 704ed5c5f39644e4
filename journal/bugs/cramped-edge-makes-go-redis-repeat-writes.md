# An edge that was short of memory made go-redis repeat writes

Status: fixed. [One deadline](../pipeline-deadline.md) has since replaced the times and most of the tests below.

Found by a test of the fixes for clients on real processes, by someone who did not write them.

**How it showed.** With no fault, 24 workers each pipelined an `INCR` and a pop of 5 MB, at an edge with `--buffers 64MiB` and slow links. Some timed out and sent both again, with no error: the `INCR` counted twice, and the elements were gone. With 1 GiB none did.

**Cause.** A reply that waited for memory had its deadline stopped. A connection with over 15 commands under way also waited for memory, and the rest then got their time afresh.

**Fix.** A pipeline that has a write, and whose library would resend it, may take up to 128 MiB beyond `--buffers`: for the replies to its writes, and for 1 MiB of commands. If it still has to wait for memory, all of it is answered 250 ms before its library's default time-out: see `edge/patience.go` and `relay/cutoff.go`.
To pass a reply on in parts would need no memory, but a node's failure would then leave half a reply. That was not built.

**Tests.** Each of these has a mutant: `edge.TestAClientThatWouldRepeatItsWritesDoesNotWaitForMemory`, `TestAShortPipelineThatWouldBeRepeatedIsTakenAtOnce`, `TestAPipelineThatMustWaitForMemoryIsAnsweredBeforeItsClientRepeatsIt`, `TestEveryWaitForMemoryCutsAPipelineOff`, and `relay.TestACutOffEndsEvenTheCommandsWhoseTimeIsRenewed`. The simulator does not run this.

**Cost.** That memory. Once it too is spent, a write whose reply waits gets `UNKNOWN`, and a pop's elements are [put back](../putting-back.md). A pipeline that has waited for memory is cut off even if its client has a longer time-out.
A pipeline that is [slow without any wait](long-pipeline-outlasts-its-client.md) is another matter.

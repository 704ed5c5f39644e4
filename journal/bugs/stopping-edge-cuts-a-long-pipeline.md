# A stopping edge cuts a pipeline that is still being sent

Status: an assumption. [The guarantees](../../docs/guarantees.md#what-no-system-can-avoid) state it. An edge that is [replaced by a successor](../finishing-connections.md) gives a pipeline a minute more.

Suspected by the review of c38c3840, and shown on real processes while [its leads](../verdicts.md) were checked.

**How it showed.** A raw client sent one pipeline of 200,000 `INCR`s in 100 bursts, and the edge got `SIGTERM` once the first had applied. If sending took 3 s, every command was answered. If it took 4.5 or 8 s, the connection ended after 2,000 had applied, so a client that resends would repeat those. Each was run once, and no stock library was run.

**Cause.** `sequence.Lull` takes a pipeline for ended 3 s after its last write started, if three looks in a row find the input between two commands. Bursts of whole commands look like that. Any other pipeline is given up after 6.5 s.

**Fix.** A client that sends on behind a write that waits is still inside its pipeline, until it pauses for 1 s. An edge refuses its writes for up to 9.5 s, and so answers all of it. After that, go-redis and redis-py 6 get the farewell that nodes send, and do not resend. Libraries that give another name read as they send, and keep the 3 s.

**Tests.** `edge.TestAStopDoesNotCutAPipelineThatIsStillArriving` and `TestAStopThatCutsAPipelineKeepsGoRedisFromResendingIt` each have a mutant.

**Cost.** A shared connection of a library that gives no name gets `TRYAGAIN` for 9.5 s, in place of 3.

**What is left.** Any other client that sends for over 9.5 s is cut, unless the edge has a successor: see `TestAnEdgeWithASuccessorLetsAPipelineArriveForNearlyAMinute`. Its bytes are those of a shared connection, which never ends, so a longer wait only moves the limit.
A pipeline whose rest has only reads looks like a pool's connection, and is cut after 5.2 s. go-redis and redis-py have been answered by then, or get the farewell if they have stated a longer time-out. Nodes keep [their rule](one-rule-for-closing-costs-some-clients.md).

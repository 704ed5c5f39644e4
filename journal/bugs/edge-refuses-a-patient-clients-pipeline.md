# An edge refuses a patient client's pipeline

Status: fixed, by [one deadline for a pipeline](../pipeline-deadline.md). A client that states its time-out gets all of it, and no look-alike is refused: see the case "a stated time-out" of `edge.TestAPipelineThatHasWrittenIsAnsweredBeforeItsClientsTimeOut`. The rest of this page is about the design before it.

Found by a test of those fixes on real processes, by someone who did not write them. Both cases ran at 918943ab.

**How it shows.** Nothing is lost or repeated.
- With no fault, go-redis sends `BLPOP jobs 4; EVAL …` for an empty queue. The script gets `TRYAGAIN` every time, even if the client's time-out is 30 s.
- Two go-redis clients send long pipelines that begin alike, and an outage holds the first one's replies for 1.5 s. The second gets `UNKNOWN`, and none of it runs.

**Cause.** An edge cannot see a client's time-out, so it goes by the library's default. It [starts no write that takes data](late-pop-outlasts-its-pipeline.md) so near to that time that one node's failure would lose the reply.
And it cannot see a hang-up behind unread commands, so it takes a silent client's look-alike for [a copy](long-pipeline-outlasts-its-client.md).

**What failed.** 29810a15 sent such writes with whatever time was left. With no fault, a worker then lost 20 to 24 of 100 jobs. 87e9d918 ran a look-alike unless it had seen the hang-up, and writes ran up to four times.

**Test.** `edge.TestAPatientClientsScriptBehindAWaitRuns` is expected to fail. `TestAPipelineWaitsToLearnWhetherItsLikeHasHungUp` demands the second refusal.

# Two sick voters of five can still stop all writes

Status: open.

**How it shows.** Two of 2,000 new seeds of `TestProgressWhileFaultsLast` failed at bddf8a6. In both, five voters are 300 ms apart and three of them are healthy. No answer was wrong.

| seed | the sick voters | the healthy voters' writes |
|---|---|---|
| 27020938 | One's lane for the log is dead. The other's messages are 6.8 s late. | A healthy voter takes over at once, and leads for 13 s. Then writes stop, and have not resumed when the run ends 13 s later. |
| 27020858 | The messages of both are over 6 s late, and one of them leads. | They stall for 4.2 s, against a limit of 3. |

**The cause** is not traced. In the first seed, the voter whose lane is dead starts a ballot that unseats the healthy leader. The two sick voters then win most ballots in turn, and the others' patience grows to 4.5 s. That is like [a bug that was fixed](bug-two-sick-voters-pass-the-lead-for-ever.md), whose tests still pass.
We do not know whether earlier releases fail these cases too.

**What was tried.** Nothing yet.

**The test.** `TestProgressBesideTwoVotersThatAreVeryLateOrMute` in internal/sim plays both seeds, and is expected to fail. They still need to be written as scenarios.

# A candidate holds every member's copy of the tail, and runs out of memory

Status: fixed.

Found in a run on 30 servers, and shown again by a tester with 15 nodes of 256 MiB, of which a voter peaked at 457 to 590 MiB.

**How it shows.** Thirty nodes, with five voters and three shares, took 100,000 writes a second. Each had `--memory 1792MiB` in a cgroup of 2,100 MiB.
Voters and keepers were killed for memory, by a cause that is since mended, until no majority was left. About 17,800 slots were then accepted but not chosen.
After a restart of all nodes, the kernel killed two candidates in turn. With no limit one peaked at 1,933 MiB, and the cluster came back and went on.
Its heap had 390 MB of frames, and 15 s later 320 MB of decoded promises.

**Cause.** Each sender has a bound, but the candidate has none, and no bound follows `--memory`.
- The leader stops ordering at 48 MiB of unchosen writes (`mostUnchosenBytes`). That bounds the tail. A promise also carries the chosen slots that the candidate has not reported.
- `Replica.promise` sends these unasked, in pages of 16 MiB (`promiseBytes`). A shorter tail goes whole.
- Members that do not vote promise too once the candidate is slow, since the tail may make them voters. A restart with a long tail is always slow.
- `paxos.Recovery` keeps each node's latest page until phase 1 ends, though nearly all are copies of each other. The transport first gathers each page in a buffer that grows.

So 29 peers can bring 464 MiB, and as much again in frames.
The first guess was that each voter sent some 100 MB in one message. The profile refutes that: it has 31 frames of 5 to 17 MB, and none larger.

**Fix.** The members divide what the owner is sent (`paxos.PageBytes`). The other voters divide a quarter of the smallest member's heap, and get at most 16 MiB each as before. All other members together get 16 MiB.
The owner keeps one copy of each command, since a page has at least one entry however large that is. The tester's 15 nodes now peak at 211 MiB.

| option | outcome |
|---|---|
| Divide 16 MiB among all members | With 30 nodes, an ordinary takeover with a tail of 8 MB would need 15 round trips. |
| Promise ballots, and fetch each value once | It needs a feature level, and adds a round trip to every takeover with a tail. Not built. |
| Drop the promises of members that do not vote | The tail may promote them. |

**Tests.** `sim.TestPromisesTakeAPartOfTheSmallestNodesMemory`, which was expected to fail, and `paxos.TestAnOwnerKeepsOneCopyOfEachCommand`.

**Cost.** A restart that must hear a reader's whole tail takes more round trips. Frames are not counted: if the tail's first entry has 4 MiB, each member's copy of it is held while it is decoded.

# A candidate holds every member's copy of the tail, and runs out of memory

Status: open.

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

**Test.** `sim.TestPromisesTakeAPartOfTheSmallestNodesMemory` is expected to fail. Thirty nodes restart with a tail of 4 MiB, and one candidate may be sent a quarter of 256 MiB. It does not count frames.

**A sketch of a fix.** Phase 1 needs each slot's ballot from everyone, but its value only once. A promise could list ballots, and the candidate could fetch the winning values from one holder, a page at a time. That needs a feature level.
A smaller step is to divide `promiseBytes` by the number of members, which costs more round trips. Dropping the promises of members that do not vote is not safe, since the tail may promote them.

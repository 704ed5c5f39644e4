# Nodes whose results differ, with no majority on either side, answer nobody

**The problem.** One voter against a source and its copy is one state against another. Swap which of the two was altered, and no message changes. Perch used to raise an alert and let all three answer,
so one side gave wrong answers until an operator acted ([the bug](bugs/no-node-notices-a-fork.md)).

**The rule.** Such nodes vote, but refuse clients. They vote so that `perch member remove` still works, which is the way out. The code is package `agreement`, which took 20 methods out of `Replica`.

## What the first draft got wrong

The draft refused clients while the existing `Disputed` flag was set. Reading it against each way in which that flag ends gave these faults. Each has a test in `sim/dispute_test.go`, and a mutant.

| fault | mend |
|---|---|
| The flag counted only voters that were heard. Stop or cut off the healthy voter, and the altered one and its copy answered again. | Silence ends no dispute. |
| The flag was in memory. After a restart of all, a difference that only an audit had shown was gone until the next audit, which may take hours. | Disputes are saved in `data/FINDINGS`. A node that has one asks for an audit. |
| An audit's difference did not set the flag, since the outcomes still agreed. | It opens a dispute that only another audit ends. |
| In a restart the source and its copy agreed with each other first, and that majority of voters let them answer for a round trip. | Without a majority of sources, a node that starts waits until a majority has joined, and every voter that it hears has answered. |
| A reader took part in no audit, so one that had copied the altered voter went on answering. | A reader takes part until its copy is confirmed, which costs it one pass over its data. If it misses the audit, it refuses while its source says that it is in a dispute. |
| A voter that had been outvoted, and never learned of it, opened a new dispute whenever two of the others restarted. | Once a majority has sided against a process, that stands. |
| When the operator removed the last node of the wrong side, that node found itself outvoted, and set its data aside just before it stopped. | A removed node keeps its data in place. |

An audit may now also outvote a node. Otherwise an altered voter of five would refuse clients for ever, although three sources agreed against it.

## Options that we did not take

- **Let peers pass disputes on, and save nothing.** Each node then refuses because another does, and nothing ends that. Naming the accused mends it, but a rolling restart still forgets everything.
- **Put the audit's hash into the running hash,** so that it is saved with the checkpoint. Audits end at different slots on different nodes, and some never end.
- **Audit all readers every time.** Each snapshot that a voter takes would cost every reader a pass over its data.

## The cost

A cluster of three with one altered voter and one unconfirmed copy serves nobody until an operator acts. It used to serve, with wrong answers from one side.
When a majority does agree, the healthy nodes refuse clients from the first differing answer until the others have answered too. That is one renewal, about 50 ms and a round trip.

The advice is to remove the wrong side, and not to empty it. Emptying is safe for one node only: with two of three empty there is no majority to refill them.

`TestDisputeSeeds` found one more trap, at seed 80. A voter that is emptied during a dispute can copy nobody, and the wrong side cannot be removed while it is a voter. It now says so, and the advice is to remove it first.

## What stays

A value that was altered together with its checksums is served until a write meets it, or some voter's snapshot brings an audit. The promises assume that checksums catch damage.

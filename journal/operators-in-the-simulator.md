# Operators in the simulator

## The problem

The simulator formed each cluster by calling `Found` on every node with the same arguments, and changed members by calling the replica. The code that decides which orders to give
ran only in tests of real processes, and there it always ran alone and to its end. Most of the ways in which an operator could lose data were in that code.

## Options

| | |
|---|---|
| Write a model of each command. | It would have had the logic that we meant, and not the bugs. |
| Rewrite the commands as state machines. | They read well as loops that ask, order and sleep. |
| Run the HTTP client and server under `testing/synctest`. | That gives simulated time, but the scheduler still orders the goroutines, so a seed would not replay. |
| **Put the world behind an interface, and run commands as coroutines.** | Chosen. We built only this one. |

`admin.Link` lets a command ask for a status, send an order, check and stage a backup, run tasks together, tell the time, sleep and draw a number. The simulator implements it
with `iter.Pull`, so a command runs only while the event that resumed it waits. Orders cross as the same JSON, and the node's end is the same `ParseOrder`.

An interruption stops a command at once, as `kill -9` would. What it has sent still arrives, up to 12 s later or when a paused node wakes.

The simulator does not run HTTP, logins, the transport's choice of addresses, or the store's staging of a backup. Tests in `node` and `transport` cover those.

## What a seed does

`TestOperatorSeeds` plays `sim.Operations`.

1. Half of the runs begin with a working cluster, take two backups and destroy it. One node may be left over. It is stopped for step 2 unless a fault starts it, and for step 3 only if a refusal says so.
2. Operators run `init` or `restore` two to five times while nodes crash, pause and are cut off. Runs race or are interrupted. Between them the file changes in nodes, voters, regions or
   order, some nodes restart with it, and the backup changes. All files share one node.
3. The faults end. Following the last command's advice must then give a cluster, and each command that reported success must have named that cluster's members and backup.
4. Under load, members are added, promoted, removed and added again, with files that lack nodes or name the leftover. In other runs members lose their disks, and the old commands are run again.

All nodes are held to one log, so a second cluster fails the run as a fork does. The clients' record is checked as in any other run.

## What the seeds find

| Guard removed | Seeds of 1,000 that fail | |
|---|---|---|
| None | 0, and 0 of 5,000 | |
| The id names the members | 93 | 73 of them as a fork |
| The id names the backup | 16 | |
| The first ballot waits for all founders | 4 | Two clusters start |
| An empty node copies only a running cluster | 262 | No progress |

The first and the last are mutants that the usual 200 seeds must kill. The other two are too rare for that, and scenarios kill them. A seed takes about 80 ms.

At first every run mixed races, interruptions and edits with fixed chances. In 200 seeds that never started two clusters, and once caught the wrong backup. Now each run draws its own habits, as it does its faults.

The first 200 seeds also failed 8 times through the operators' own faults. Seven went away with one change: they had emptied the old cluster in no time at all, so that its last reports reached the new, empty processes.
The operator now stops every node first. The eighth formed a cluster out of an emptied member and two spare nodes: see [founding](founding.md#what-we-got-wrong-and-what-is-left).

The seeds did not find the late join that let a write apply twice. We found it by reading. It needs two messages to be held through a removal and an addition.

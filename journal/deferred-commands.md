# Commands that the log defers

## The problem
An origin prepares a command by what it has applied so far. It may allow [too little work](bugs/pipelined-script-fails-on-an-idle-cluster.md), or fail to mark [a key that is overdue](bugs/pipelined-read-shows-an-overdue-key.md).
It learns that only when the command runs. By then the rest of the pipeline has its slots, so the command could not be sent again.

## The design
It applies from feature level 2. The code is in `kv/deferral.go` and `replica/deferred.go`.

1. The command has no effect, keeps its token and its watch, and suspends its connection. That is saved state, the same on every node.
2. The log defers every later command of that connection, for the price of parsing it.
3. The origin holds the connection's new commands, and logs an entry that resumes it. That follows all of its commands in flight.
4. It then sends them all again, in order. A command that outgrew its allowance gets the largest, and every read marks its keys.

Servers, edges and clients see only a later reply. If a command's time runs out first, or a snapshot hides its fate, those behind it get `TRYAGAIN`.

A script that is sent again is allowed what its origin has set aside, and not 16 times that. So the window of work bounds it, and the log's own account need not.
That account would never let it run on an idle cluster, since it goes by dates, and the script keeps its old one.

## Options
| option | why not |
|---|---|
| Every read between two writes marks its keys. | A client that shares one connection makes many such reads. A hot key would then never be local anywhere. Reasoned, not run. |
| Such a read finds the key absent, and its reply waits until a second entry has ended the key. | The stream would have the key's end after the pipeline's next write, so no position would explain the read. |
| Refuse the command and all behind it. | That keeps the order, but fails commands for a guess. |
| Send them again once the user's debt is repaid. | Built first. The debt for 750 ms of long scripts takes 3 s, so none of them ran in time. Debts now hold back only new commands. |

## Evidence
In 40 seeds of `TestDeferralSeeds`, nodes deferred 14,000 commands of pipelines and edges under random faults. Each guard of the order has a mutant.

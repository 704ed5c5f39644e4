# One transaction took effect on some nodes and not on others

Status: fixed.

Found by the review that listed the bugs of 580e070.

**How it showed.** After one clean restart of a node, a transaction near the limit on work succeeded there and was dropped at the other two.
The replicas differed for good. The transaction gave keys a lifetime and then overwrote them with a plain `SET`.

**Cause.** A plain `SET` reads the old deadline only if the node's Bloom filter may have the key, and each node's filter is its own. The filter knew
nothing of a deadline that an earlier step had only staged. So a node whose filter had the key found that deadline and paid to end it, and the others did not.

**Fix.** For a key that the command has already staged, `mayBeIndexed` in `kv/call.go` does not ask the filter. It goes by whether the key had a deadline
when the command began, which every node knows alike.

The first sketch always read a staged key. That is as consistent, but it raises the charge for keys that never had a deadline, on which all nodes of 580e070
agreed. With the chosen rule an old entry costs what it did if the key had a deadline, or never had one. If the key had one only earlier, the old charge depended on when
each node had started, and no rule can repeat that. So the guide has the operator let all nodes reach one position before the upgrade.

**Tests.** `TestARestartDoesNotChangeWhatATransactionCosts` has the case. `TestOneLogHasOneResult` holds the class: it runs random logs on two machines, of which one
restarts, runs out of order and has a cold cache, and compares replies, work and saved state. Both failed without the fix. `TestEveryWriteIsInTheRandomLogs` keeps a new command from being left out.

We also read every other piece of state that is a node's own: the cached headers, the sweeping of tokens and watches, the stream's marks and the retention settings. None reaches the data.
One reaches a reply: a repeat under `ONCE` that runs before its first copy has settled gets a long reply that a later repeat may be told was lost. Both answers are true.

**Cost.** None.

**Second reading.** The machines of b12bfda and 580e070 each wrote and ran 160,000 random entries, and this one replayed them. Keys, fences and the stream were equal after every entry.
The charge of a transaction was lower in a case that we looked at, by the price of one deadline, as the fix foresees. No entry was close enough to its allowance for that to change its result.

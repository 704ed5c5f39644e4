# A removed node's key still got all data

Status: fixed.

**The fix.** [A removed name never returns](../removed-names.md), so nothing that it says is believed, and it gets no data from any node that knows of its removal. Old disks are found out by [signatures](../signatures.md), which no key can forge. The rest of this page is from before.

Found by the developers, who had noted it before this list of bugs was begun.

**How it showed.** A cluster with TLS and users removed `c`. A program with `c`'s certificate then asked `a` for a snapshot, and got it.
In the simulator, the same name could also have the log, forward reads, raise the ballot, and displace a voter, under its own name or as another's relay.

**Cause.** A peer was anyone with a certificate of the cluster.

**The fix.** The checkpoint keeps the names that were removed, and a backup carries them into a restored cluster. Once a node has seen a removal released, the replica drops all that the name sends or
passes on, and sends it nothing but answers to its reports (`replica/removed.go`). The node refuses it snapshots, breaks off one that is under way, and reads its connections too slowly for a flood.
The check is on each message and not in the handshake, so it holds for open connections, and runs in the simulator. The admin and client ports never took a node's key.

- It waits for the release, because a removal may need the removed voter's word.
- The answers tell a node that was away of its removal. It stops only if it had joined under earlier members than the sender has, so a peer that is behind cannot stop a name that was added again.
- A node on an old disk may take a name for removed that has since returned, and may have nobody else to learn that from. No message can tell that node from a thief, since both have the same key.
  So a node that has heard no running majority for 5 s goes by its cluster file, which it reads again each second.

**Why it is safe.** To the protocol, shutting out is the loss of messages. Two defences against old disks rest on hearing a peer, and both are kept. A removed node still gets reports, so it does not go on alone
from an old disk. And no restart begins while a name in the cluster file is calling and has not been heard, or once any name that is shut out has claimed slots that no node in reach holds.

**What it does not cover.** [security.md](../../docs/security.md#a-removed-nodes-key) has the list. The chief case is a name that is left in the cluster file of a node that has lost its majority.

**Tests.** `node.TestARemovedNodesKeyGetsNoData`, `TestARemovalEndsATransferOfASnapshot`, `TestARemovedNodeCannotFloodTheInbox`, `admin.TestARestoredClusterKeepsTheRemovedNames`, and those in internal/lab/sim/removed_test.go, with the mutants `removed/*`.

**Cost.** A restart from a disk that missed a name's return takes 5 s more. So does any restart of the majority while a removed node runs and is still in the file.
A removed node that is started again no longer follows the log or forwards reads, so it has more to catch up on if it is added again.
The checkpoint and the backup's header each have a new field, which 9c4e987 ignores, so no format's number changed for this.

**Second reading.** We found two faults that the fix had caused, and mended them.

- **The log forked.** Two of three voters were removed and added again. The third came back on a disk from between, with the cluster file of that day. It shut out both, restarted alone, and chose other writes, although they called it all the time.
  Before the fix it heard them and caught up. Now a shut-out name's claim of more of the log keeps a voter that has just started out of a restart (`TestR15AnOldDiskDoesNotGoOnAloneWhileReturnedNamesCall`).
  That costs something: a stolen key can hold up a restart of the majority until `perch recover`. That claim stops no running cluster (`TestR15AFalseClaimHoldsUpOnlyARestart`).
- **A removal that a recovery had undone still counted.** A voter that came back from the lost era made a voter of the recovered cluster unready, and told the operator to add it.
  Another era's word now counts only if that era runs (`TestR15ARemovalThatARecoveryUndidUnsettlesNobody`).

Removing a follower under load, also while the leader paused, stalled writes no longer than before. We read the peer, snapshot, admin and client ports, and found no other way in.

**Third reading.** The fix had caused one more wrong answer. If that old disk, with its old file, hears nobody when it starts, it goes on alone, which [no node can notice in time](../../docs/guarantees.md#an-old-disk-from-a-smaller-cluster).
At 9c4e987 it stopped 2 s after it met the running cluster. Since it now took those voters for removed, it served its own log for good. It did the same after a `perch recover` on that disk, in an era of its own.

Now a node counts the names that it shuts out when they claim a lease as voters of later members, together with the other peers of another log or era that do. Once they are as many as a majority of its own voters, it answers no client,
grants no lease and is no witness. That takes one exchange of reports, and outlasts the contact. The node keeps its data and goes on shutting them out, so a thief gets nothing and changes nothing. With a true file and a restart, it hears them and finds the fork.

The cost is that as many stolen keys as a majority of the voters can stop a healthy cluster, until they are kept away and its nodes are restarted. For a sole voter that is one key. It sees just what the old disk sees, so one of the two must give way, and we chose the right answer.
The tests are `TestR15AnOldDiskThatWentOnAloneYieldsToReturnedNames`, `TestR15AnOldDiskThatWasRecoveredYieldsToReturnedNames`, `TestR15AReturnedNameAndANewVoterCountTogether`, `TestR15OneRemovedKeySilencesNoMajority` and `TestR15ASilencedVoterKeepsItsDataAndServesNoReader`.

Our first mend missed contact through a relay, which 9c4e987 noticed. So a report is now answered by the way that it came, and one that a shut-out name passes on counts as that name's word
(`TestR15AnOldDiskYieldsToVotersBehindAReturnedName`, `TestR15AnOldDiskYieldsToReturnedNamesBehindAReader`).

That leaves [one case](old-disks-go-on-alone.md) that 9c4e987 could stop sooner. Two or more old disks have gone on together, and hear the cluster only from or through a single returned name. They go on until they hear a second voter by another way. To believe that one name would let one key stop any cluster.

**Fourth reading.** A voter that was heard both directly and through a removed name counted as two. So one old disk that had gone on alone with its reader, and had changed its members more often than the cluster, silenced both
other voters of three until they were restarted. No key was stolen. Each voter now counts once: see `TestR15OneOldDiskHeardTwiceSilencesNoMajority`, and the mutant `removed/one_voter_counts_once`.
A voter that merely lagged behind the return of two names was silenced by forged claims of the true members, and served again by itself once it had the log.

**Fifth reading.** One key could still silence two or three voters, if a second name had ever been removed. The thief spoke once as a relay, and once under its own name with the other as its relay.
Nothing checked that a message came from the relay that it named. The transport now closes such a connection (`transport.TestPeerSpeaksOnlyForItselfOrAsTheRelay`).
A removed node that still runs passes the thief's word on all the same, and so counts as a second key. `TestR15OneRemovedKeySilencesNoMajorityThroughARemovedRelay` shows that, and is expected to fail.
We left it, since an old disk hears the same from two names that have truly returned, and to ignore them would let it go on with stale answers.

Two voters that both shut out a relay answered each other's answers through it, 90 times a second, for as long as it ran. A relayed report is now answered only if it is of another log or era
(`TestR15AReportDoesNotBounceThroughARemovedRelay`, with a mutant).

**Sixth reading.** That mend forked the log, in 4 seeds of 4. An old disk with an old file reached today's voters only through a reader that they had removed. Its log did not differ yet, so it got no answer, and restarted alone.
A sender that has not joined and is behind is now answered too (`TestR14AnOldDiskWaitsForVotersBehindARemovedRelay`, with a mutant).

**Still open.** A node that has been cut off for 5 s gives all data to a removed name that is still in its file. `TestR15ANodeThatIsCutOffStillShutsOutARemovedName` is expected to fail. A node that has not yet learned of the removal does so too.

All this comes from shutting out a name and not a key. If each addition had a key of its own, and the log named it, a returned node could be told from a thief. We did not try that.

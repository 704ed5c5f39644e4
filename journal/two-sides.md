# One rule for two sides of a fork

**The problem.** [Signatures](signatures.md) let an old disk find itself out. Two histories were left. If the forgetful folder has left the old side, [both sides served for ever](bugs/both-sides-of-a-fork-serve-for-ever.md).
If it has returned to the true side, [only that side stopped](bugs/second-rollback-stops-the-true-cluster.md). Each earlier rule had guessed which side is true, and each guess had a mirror image.

**The evidence** of a fork is one of two things, and a removed key can forge neither:
- A node is shown a signature of its own folder that its log lacks.
- A node holds a lease for 4 s while a peer of another log, which it does not shut out, answers its reports and holds one too. That outlasts a leftover lease, and lets a signature decide first.

**The rule** (`fork/verdict.go`). Old disks split off only if they have missed a change of members, and the promises cover only a minority of them.
So the true side has changed its members since the logs parted, and has a majority of voters that the other side lacks. A side that falls further short of that than the other stops for good.
So does a side whose forgetful process has itself seen that side's first change, since it then knows which came first. In every other case both sides stop, until an operator keeps one.

**A stop of both sides** names the fork by the first milestone that only one side has, for each side. So all nodes give one fork the same name, whenever they find it. They save it, tell their members, and answer every report with it.
`perch recover --keep` has the nodes of one side save that the fork is settled, and start over. They then ignore word of it. If they see for themselves that the other side still serves, they stop again.

## Rejected

| option | why |
|---|---|
| Dates in signatures: the true side's first change is the earlier. | A machine that is rolled back may have an old clock too. It would be one more guess. |
| A refusal that lapses when the other side falls silent. | One like it [let the old log return in six ways](bugs/old-disks-go-on-alone.md). |
| Both sides stop at any fork. | One old disk would stop a healthy majority. |

## Costs

- A healthy cluster stops if it meets an old side that an operator has given a majority of new voters, unless a forgetful process has run there since before the first change.
- Earlier releases ignore a stop of both sides. Their nodes stop only on what they find themselves, and their word stops no side that may be the true one.
- A node that gets a new folder forgets the choice. A node of the other side that still runs can then stop it, until the command is run again. So the command says to stop those.

## Seeds

`TestAgedSideSeeds` passed 12,000 new seeds from 10000001, before the guard for earlier releases was added. The aim was 20,000, for which there was no time. In 632, the old side's lineage no longer reached the fork.

| outcome | seeds |
|---|---|
| Only the old side stopped. | 8,979 |
| The true side stopped for an operator, and the old side had a majority of new voters | 3,021 |
| ... which had restarted since its first change | 252 |
| ... and a forgetful voter had its true disk back | 929 |
| ... and the forgetful voters were removed | 917 |
| ... and the forgetful voters were emptied | 923 |

In 423 of the 3,021 the old side had removed the true voters, and went on alone. In none did both sides serve.

On 59ae4eac, with that guard, it passed 14,000 more from 50000001. Only the old side stopped in 10,576 of them. In 521, the true side stopped and the old one, which had shut it out, went on. No one build has had 20,000.

## What stays

A side that has removed every node that it hears, and has no folder that signed on the other side, has no evidence. A thief with one removed key could send it the same bytes, so to believe them would let that key stop any cluster. It goes on.

- If the other side shuts it out too, neither has evidence, and both serve.
- If the other side hears it, that side stops alone, unless its claim is the stronger. It then goes on, and reports the difference, since its stop would leave only the old data in service.

A true side can lose to the other if most of its voters have been on both. That is a majority of old disks. Its data stays in its folders.

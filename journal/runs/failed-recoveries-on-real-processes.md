# Failed recoveries on an old disk, on real processes

An earlier demonstration left a reader with another log than its voters, for good. At 6106633 it gave no verdict.
It kills its second recovery at the log line "recovering from a bare majority", which went with [the old recovery](../recovery-by-seal-and-commit.md).
Its last step, `perch recover --yes`, can now fail too, since the command notices the old folder and wants an operator's answer.

We adapted a copy to today's lines, and had it answer yes. It ran once for each row, with the code of 73d10f8.

There are three voters and a reader. A write is acknowledged without n0, and all crash. n1 gets a folder from before the write. Recoveries of n0 and n1 die, together with n0.
n1 gets the old folder again. Then n2 and the reader return, which both have the write.

| the first recovery dies | the second dies | the four nodes agree | the write |
|---|---|---|---|
| after its seal | after its seal | yes | is kept |
| as its era starts | as its era starts | yes | is lost |
| once n0 leads | after its seal | yes | is lost |
| once n0 leads | as its era starts | yes | is lost |
| once n0 leads | there is none | yes | is lost |

No log stayed forked. In the last four rows a recovery had committed on an old disk, which [may lose acknowledged writes](../../docs/guarantees.md#when-a-majority-has-stopped). The reader then set its data aside.

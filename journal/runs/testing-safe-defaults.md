# A test of the safer defaults for imports, backups, memory and disks

By a model that wrote none of them. It read the diffs from b734df04 to d6692fcb, and ran real processes on four cores of a busy machine.

## Found

| what | how often |
|---|---|
| `--mirror --partial` from a replica that is not current deleted keys that the master has, and succeeded. | 2 of 2; not with a current replica |
| An import by a user whose prefix has `[` failed in its search for extra keys. It succeeded at a24aee12. | 2 of 2; not with a plain prefix |
| Seven nodes on one disk of 700 MiB, with seven writers of 1 MB values: one node exited. a24aee12 lost all seven in its one run. | 1 of 5 |
| Under `strict ""`, an `unpin` of a longer prefix leaves that with no budget, and does not say so. | 1 of 1 |

All four were mended. The scripts of the first three were then quiet, the last of them in three runs. The fourth fix was read.

## Tried, with no find

- **Import.** 40,000 names of 3 kB; empty, binary and wildcard names; extra keys with short and long TTLs. The search added 2 s to an import of 500,000 keys that took 6.
- **Backups.** A key file made with `--config`, 55 MB through SeaweedFS with TLS, and a restore under a new authority: all 550 values were right. Without the old `ca.crt` it was refused, with the right advice.
- **Memory.** A node of 256 MiB under six writers of 100 B, 8 kB and 1 MiB values took at most 211 MiB, and started again after each SIGKILL.
- **Disks.** Three, five and seven nodes on shared disks of 520 to 3,000 MiB, in five further shapes. None exited, and `FLUSHALL` worked. In one of those a24aee12 lost four of five.
- **Rosters.** Ten nested pins, budgets and unpins.

## Changed tests and scripts

They are as strict. The tests of memory now hold 256 MiB, which is the new least, and one checks the files that a clean stop leaves in place of a lower peak. The tests of counting the nodes on a disk went with that mechanism.
The adapted outside scripts only add `--unsigned` or `--merge`, or raise 128 MiB to 256. Their mutants were read, and not run.

## Not tried

The daily audit on real processes, the rereading of large objects, Google's endpoint, a Redis Cluster under `--mirror`, and disks other than tmpfs.

# Bull's delayed jobs never ran once many were due

Status: fixed. The fix applies from feature level 2.

Found by the review that listed the bugs of c38c3840, on real processes.

**How it showed.** With Bull 4.16.5, 800 to 1,000 delayed jobs fell due together. None ran, nor did one that was added later. Every 5 s the queue reported `ERR the script is too much work`.

**Cause.** Bull moves up to 1,000 jobs in one script, and touches each job's hash without declaring it. Each such key costs 48 Ki units, of 64 Mi in all. With its commands' own work the script passed the limit, and was undone. Each try met the same jobs.

**Fix.** Each undeclared key adds 192 Ki to a writing script's limit, up to 256 Mi in all. It may still touch only about 1,300 of them, since each may be read from the disk.
A lower charge for each key would have served only tiny jobs, because `HSET` saves the whole hash again:

| data of each of 1,000 jobs | 2 B | 4 kB | 15 kB | 50 kB |
|---|---|---|---|---|
| work, in Mi | 73 | 103 | 187 | 454 |
| time in the state machine, in ms | 17 | 21 | 47 | 106 |

**Tests.** `kv.TestAScriptMovesAThousandDelayedJobs` and `kv.TestAScriptOnManyJobsIsStillBounded`.

**Cost and limit.** Such a script can hold up other writes four times as long as any other. The table is of jobs that the first release wrote: [later ones cost far less](bull-cannot-move-many-large-jobs.md).

# Bull seemed unable to move many large delayed jobs

Status: fixed, in the test, where the fault was.

Found by the author of [the fix for smaller jobs](bull-delayed-jobs-never-run.md).

**How it showed.** In a test of the state machine, 1,000 delayed jobs of 30 kB were due together, and Bull's script got `ERR the script is too much work`.

**Cause.** The test added its jobs by commands in the first release's form, which keep a hash of any size in one record. The script's `HSET` then had to split each of them into pages.
Any later release splits a hash of over 4 KiB when it is written, and a field of over 1 KiB gets a page to itself. So we had planned a change of format that was not needed.

| `HSET` of a short field, beside one of | 5 kB | 30 kB | 300 kB |
|---|---|---|---|
| work, if the hash is one record | 35,382 | 185,398 | 1,805,406 |
| work, once it has pages | 4,334 | 4,343 | 4,349 |

Bull 4.16.5 ran 1,000 jobs of 30 kB that fell due together, on a24aee12 and on this build, without an error. This build also ran 1,000 of 200 kB.

**Test.** `kv.TestAScriptMovesAThousandLargeJobs` now adds its jobs as a client does, and has jobs of 100 kB too.

**What is left.** Delayed jobs that a release before disk format 6 wrote, and that nothing has changed since, still have that limit of about 20 MB.

# Bull's delayed jobs never run once many are due

Status: open.

Found by the review that listed the bugs of c38c3840, on real processes.

**How it showed.** With Bull 4.16.5, 800 to 1,000 delayed jobs fell due together. None ran, nor did one that was added later. Every 5 s the queue reported `ERR the script is too much work`.

**Cause.** Bull moves up to 1,000 jobs in one script, and touches each job's hash without declaring it. `addUndeclared` in `data/kv/evalhost.go` charges 48 Ki units for each, of 64 Mi in all. With its commands' own work the script passes the limit, and is undone. Each try meets the same jobs.

**Test.** `kv.TestAScriptMovesAThousandDelayedJobs` is expected to fail. It passes with 500 jobs.

**What is left.** No fix has been tried. The charge bounds how long a script may wait for the disk while later writes wait for it. A change to it needs a feature level.

# Bull cannot move many large delayed jobs

Status: open. It is what [the fix for smaller jobs](bull-delayed-jobs-never-run.md) left.

Found by the author of that fix.

**How it shows.** 1,000 delayed jobs of 30 kB are due together. Bull's script gets `ERR the script is too much work` at every try.

**Cause.** The script's `HSET` saves each job's whole hash again, and a script may do at most 256 Mi units of work. That is about 20 MB of jobs.

**What to try.** A higher limit would only move the edge, and lets one command hold up all writes for longer. A hash could keep a large field apart from its small ones.

**Test.** `kv.TestAScriptMovesAThousandLargeJobs` is expected to fail.

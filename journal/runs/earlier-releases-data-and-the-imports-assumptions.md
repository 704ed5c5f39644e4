# Earlier releases' data, and what the import assumes

## Folders and backups of c38c3840, c49dba51 and 918943ab

**The run.** Three voters of each release took two loads, with scheduled backups. That left 4,013 keys: strings of up to 1 MiB, TTLs, small and large collections, scripts and `ONCE` tokens.
The release then wrote a backup file. One voter was stopped, and two were killed. The present build did the rest, and each key's type, value and deadline was compared with what the old cluster had answered.

| the present build | c38c3840 | c49dba51 | 918943ab |
|---|---|---|---|
| starts on the three folders, and knows a token; then `perch upgrade` | equal | equal | equal |
| restores the file | equal | equal | equal |
| backs up the two killed voters' folders, and restores that | equal | equal | equal |
| restores the scheduled backups: to their end, to a position between the loads, and to a time there | equal | equal | equal |

**Not tried.** This is one run of each, with no TLS, no S3 and no data beyond memory.

## What `perch import --from` assumes

These were read in Valkey's source at fa6875b53, and in go-redis 9.24.0. Redis's own source was not read; `compat.TestMovingInUnderFaults` runs Redis 7.

| the import assumes | where that is so |
|---|---|
| `SCAN` gives each key that is there throughout, perhaps twice. | The guarantees above `hashtableScan`, in `hashtable.c`. |
| A cursor means nothing to another process. | `server.c` draws the hash's seed at each start, unless `hash-seed` is set. |
| `run_id` in `INFO` tells processes apart. | `server.c` draws it at the start, and sets it nowhere else. |
| `PTTL` is -2 for no key, -1 for no deadline, and otherwise not negative. | `ttlGenericCommand`, in `expire.c`. |
| `HELLO` has `server` and `mode`, which tells of a cluster. | `helloCommand`, in `networking.c`. |
| go-redis sends a whole pipeline again, and calls `OnConnect` for each new connection. | `generalProcessPipelineFrom` and `initConn`, in `redis.go`. |

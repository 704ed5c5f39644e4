# Details of imports

The rare cases, thresholds and reasons behind [the manual's page](../../docs/import.md). They do not cover every feature. Where the two differ, the manual is right.

## Formats
The end of the file's name gives the format, in any letter case. `--format tsv|csv|jsonl` overrides that. Standard input is tab-separated unless you pass it.

| name | each line | rules |
|---|---|---|
| `.csv` | `ban:42,cheating` | RFC 4180. Backslashes stand for themselves. Empty further columns are skipped. Line ends inside quotes stay as they are. |
| `.jsonl` | `{"key": "ban:42", "value": "cheating"}` | Each is a string, or a number, which is stored with its digits as written. Any other field or type is refused. |
| any other | the key, a tab and the value | `\t`, `\n`, `\r` and `\\` stand for a tab, a newline, a carriage return and a backslash, and `\xHH` for any byte. A key's last line wins. |

Text is UTF-8, or UTF-16 with a byte order mark. A mark, CRLF, blank lines and a file with no final newline are all fine.

**Pass `--header` whenever the first row names the columns.** The import refuses a first row that has the usual names of columns, or that is unlike the rows below. It takes `spieler,grund` above `alice,spam` for data. It cannot notice swapped columns.

## What is refused
The import checks the whole input before it writes. A refusal begins `nothing was imported: line N:`, and gives the cause and the fix.
A pipe is first copied to a temporary file in `$TMPDIR`, so it needs that much room, and loading starts when the pipe ends.

| format | refused |
|---|---|
| any | What is not text, U+FFFD, and lines that end in CR alone. |
| tsv and CSV | A first row that looks like a header or a title. A pipe whose last line has no newline. With `--header`, a skipped row that looks like data, or a later row that repeats it. |
| tsv | A field wholly in quotes, or a line with only a tab. |
| CSV | Semicolons between columns, a space after every comma, or an unquoted key with spaces around it. |
| CSV and JSON Lines | One key with two different values. |

`--literal` loads as data whatever is only doubtful, such as a row like a header, quotes, or raw bytes in tsv. It also lets a key's last line win in all formats.

## Stopping and going on
The import keeps its place in `FILE.place`, or the file that `--place` names, and removes that when it is done. Run the same
command again and it goes on from there, at most a second or two back. It refuses
if the part that the earlier run may have sent has changed, or if the cluster lacks the last key that was loaded. From standard input it keeps a place
only with `--place`.

It retries by itself through a takeover or a node's restart, and gives up after a minute without an answer.

## What success means
When an import reports success, every key has its last line, unless somebody else has written it. **No write of that run, or of any
earlier run, takes effect afterwards.** That holds however late a paused node delivers such a write, with or without a place file, and from a file or from
standard input. It does not matter whether the earlier run had the same input.

Each run advances a [fence](commands.md#fences) in the cluster before its first write, and again after its last. Writes that were made
under an earlier number have no effect. So:

- **Of two runs at once, the one that advances the fence later goes on.** The other stops with `another import by the same user has begun`.
  If both read the fence before either advances it, the first to advance it goes on.
- A run that first reaches the cluster after another has finished is a new import. It sets keys back to their early lines on its way, so if you
  stop it, run it again until it succeeds. In general, the keys are right when the last run to begin has reported success.
- A run that failed or was stopped promises nothing. Its writes may still arrive, until the next run begins or for about 150 s of the cluster's working time.
- A saved place holds only if no other run has advanced the fence since. Otherwise the import starts from the beginning, and says so.
  That can also happen if a run is killed in its first second.
- `perch restore` and `perch recover` may lose lines that were acknowledged. A place from before either does not hold, and a run that one of them
  interrupts fails. Run it again, and it starts from the beginning. If the last key that it had loaded was lost, it cannot tell this
  cluster from a wrong one, and first asks you to delete the place file. Each run advances the fence by a random step, so a run from before
  the restore cannot write into a later one.
- Fences belong to a user. Run an import again as the same user, or wait those 150 s.

To run unrelated imports side by side, or one while another is unfinished, give each a fence of its own with `--lane 1` to `--lane 255`, and repeat
that flag when you run it again. Runs in different lanes know nothing of each other, so they should have no key in common.

A copy from Redis builds large collections in spare keys under `\x00perch:import:`, which the next run deletes. It asks the source for about 1 MiB at a time, and less near its `maxmemory`. It looks for extra keys only in the prefixes that its user may write.

## Speed
The import watches how long its writes take, and sends as fast as it can while they queue for no more than about
`--queue` (30 ms) in all. Other writes wait that much longer meanwhile. On a cluster with no other work, `--queue 100ms` is faster, but may
cost the slowest node its lease. Run it near the leader, and one at a time. The fence adds the time of three writes to a run.
A place file adds the time of one more write each time the input doubles, from 256 KiB up to 256 MiB, and then one for each further 256 MiB.

While any running node's disk or link is behind, the import slows to a trickle; `perch_backlogged` in `INFO` names those nodes. Each node writes several
times the input to its disk, of which it keeps one. The import sorts its input 256 MiB at a time, and takes about 1 GiB of memory for that.
Finding repeated keys takes 16 bytes for each, up to 512 MiB. JSON Lines load about half as fast as the other formats.
An input that is wholly in key order (`LC_ALL=C sort -s -t$'\t' -k1,1`) spares the nodes all compactions.

Where UDP is blocked between regions, one TCP connection carries the log to each voter, and Linux's default buffers hold that to about 4 MB a round trip:
by arithmetic, some 250,000 keys a second over 150 ms. To lift that limit, on every node:

```sh
sysctl -w net.ipv4.tcp_wmem='4096 16384 33554432' net.ipv4.tcp_rmem='4096 131072 33554432'
```

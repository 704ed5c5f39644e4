# Testing shares

About 25 minutes against R34 and R35, by someone who wrote neither, on four cores of a busy machine. The builds ran from caaabef9 to fecc67f8.

## The find: a refused write ran

A node that is 3 to 6 s behind answered `TRYAGAIN` to a write, which then took effect. A client that sent it again without a token would apply it twice. 15111991 mends it.

1. The log defers a write, and the origin proposes the command that resumes its connection.
2. That command times out, but is still on its way. The connection's next write follows it.
3. An earlier write of that connection comes back deferred. The origin took that to mean that all later ones would be too.
4. The new write times out, and `origin.failure` turned its `UNKNOWN` into a refusal.

The origin now draws nothing from a deferral that is older than a resumption which it has given up on.

| on `kestrel`, with 3.8 s of delay into `apn`, and `perch shares enable` under 30 clients there | before | after |
|---|---|---|
| refused, and ran | 30 | 0 |
| refused, and did not run | 88 | 52 |

That is one run each, of `ONCE` writes. Plain writes did not show it in several runs: those got `UNKNOWN` after 2.8 s, before the origin's own limit. `TestAWriteBehindALateResumptionIsNotRefused` failed on both its seeds before the fix.

## Records

The recorder of [the outside checks](outside-check-19.md) replays the log on Valkey, and judges 18 promises: among them no loss, no repeat, no effect of a refusal, order, fresh reads, watches, pops and expiry.
Each run had three voters, three edges, Go clients, and three rounds of faults.

A real window seldom turns over under its load. So four runs used a build whose halves have 6,000 bytes, in which most keys need an input.

| window | readers' shares | besides | commands | result |
|---|---|---|---|---|
| small | `1/2`, `none` | kills, cuts, old and empty disks, `FLUSHALL` | 438,378 | passed |
| small | whole | the switch under load, five forced recoveries, large values | 783,168 | passed |
| small | `1/2`, `2/2` | kills, cuts, keys of one region, large values | 616,701 | passed |
| real, after the fix | `1/2`, `none` | 256 MiB a node, 100 MB of other data, large values, a recovery | 320,479 | passed |
| small, after the fix | `2/2`, `none` | kills, cuts, disks, `FLUSHALL`, a recovery | 520,502 | **one failure,** below |

**The failure** is of `edge-open`. A `BRPOP` of 3.3 s had no answer when its client left after 12 s. It was sent while its region's reader was being paused and killed, and the cluster had no majority until 3 s after the client left.
[The manual](../../docs/clients.md) lets a pop that may have taken an element wait for the outcome, which the judge does not allow for. We did not trace that it was such a pop, changed nothing, and did not run it again.

## Other trials

All used the real window.

- **Cold keys.** 97 forms of commands met 12 kinds of key, from absent to large collections: alone, and in a transaction or a script. Those 2,058 cases ran at a voter or a restarted `none` reader, once the keys had left the window.
  Replies, values and deadlines were Valkey's, apart from four commands that Perch does not have.
- **Restores.** The full backup was from before the switch, and the kept log had a `FLUSHALL`. Restores to two positions, to the end, and from one voter's folder had the right data. Each then ran 6,000 writes that read, across turns of its window.
- **By reading only.** The stream and `DISPLACED` take a command's words without its inputs. A failed read of the disk stops the node before it can log the key as absent. A chore frees no pages of an owner that it lacks.

## Not tried

- **A window that turns over faster than a far write travels.** With nodes of 256 MiB, the cluster carried only 5 to 7 MB a second here, and at most two writes lacked an input. A fast machine may starve a far region's writes.
- Old values in `SLOWLOG` and in errors, and several users.
- A restore by `--time`, and one into a file with shares.
- Changes of members, TLS and mixed releases with shares on.
- One small reader among large nodes: all nodes had the same memory.

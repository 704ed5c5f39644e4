# Details of benchmarks

The rare cases, thresholds and reasons behind [the manual's page](../../docs/benchmarking.md). They do not cover every feature. Where the two differ, the manual is right.

## Clients
The kind of client matters, because one read that waits delays every reply behind it.
`--client` chooses the kind, and the last line and the JSON name it.

| kind | reads | writes | like |
|---|---|---|---|
| `tagged` (default) | One connection to each node, with replies in any order. | The same connection. | the [Go client](../../client) |
| `in-order` | 4 shared connections to each node of the region. | 4 more to each node for each class of write. | a stock client that sends reads to "replicas" |
| `pool` | One request at a time on each connection. A region has 80 for each 20,000 keys that it reads in a second, and so 16 for 4,000. Waiting for a connection counts. | Another pool, with enough connections for every write to take 750 ms. | go-redis, redis-py |
| `shared` | 4 shared connections to each node. | The same connections. No server can make the reads quick. | ioredis as it comes |

`--connections` changes the number to each node, or for `pool` the size of the pool for reads. No pool has fewer than 8 by default.
Shared connections take turns, each getting all that falls due at one time.

The last three are the *stock* kinds. They send plain Redis commands, with no `TAGGED` or `ONCE`, stay in their region, and never send a command twice. They connect before
the warm-up, with the cluster's TLS and password, and again if a connection breaks. A request that times out leaves its connection open, and its late reply is discarded.
Loading the keys and polling `INFO` use the Go client whatever the kind.

**Classes of write.** A write waits for those before it on its connection. So `in-order` keeps global, regional and moved writes on separate connections. `pool` and `tagged` never put one write behind another,
and `shared` mixes them all.

## Workloads
Keys are 20 bytes, and values 32 to 96. `--reads` counts keys a second and `--writes` writes, over all regions. Regions bring
equal shares, unless `--skew REGION` gives one of them 60% of the reads.

| name | traffic |
|---|---|
| `steady` | 60% of the keys read are entitlements, a fifth of those requests being `MGET`s of 8. 30% are bans, 99% of them absent. 10% are match routes. Reads follow Zipf 0.99. Writes fall evenly on the keys: `SET` for entitlements, `SET` or `DEL` for bans, `SET … IFEQ` for match routes. |
| `hot` | `GET` and `SET` of entitlements, with one Zipf 0.99 ranking for both in all regions. |
| `regional` | Half of a region's writes and a tenth of its reads go to its own prefix, such as `match:euw:` (`--regional-reads` and `--regional-prefix` vary the share and the spelling); the rest is `steady`. These keys add a twentieth to `--keys`. Halfway through, the readers of the last region's prefix move to the first region. Its writers stay, and are then timed apart as *moved writes*. |

Two flags make these harder:

- `--hot-regions use,usw,euw` gives `hot` a second ranking, of a tenth as many keys, under `ent:near:`. It takes half of every region's writes, which are timed as *regional*, and half of the reads of the
  named regions, on the same connections as their other reads. No other region reads it. To give it other responders at once, and not when the planner sees fit, run
  `perch roster pin ent:near: use usw euw` first.
- `--mixed-pipelines 10` adds another client to each region in `regional`. Ten times a second it pipelines a write to an entitlement and then one to its region's prefix, on one untagged connection.
  These are checked, and timed apart.

One in ten writes to keys that all regions read is *read back* in another region the moment it is acknowledged.

## Measures
- The load is **open loop**. Requests fall due at random instants (a Poisson process), whatever has become of earlier ones, and
  latency runs from then. Under a light load, each is sent at its own instant. Above 15,000 requests a second in a region (10,000 for `pool`), off Linux, or on few cores, they are sent every 250 µs, and that wait counts.
  On eight cores or more, the generator raises its own priority if it may. It gives up if it is a minute behind at the end.
- A refusal, an error or a time-out (`--timeout`) is **infinitely slow**: if over 1% fail, p99 is `inf`.
- A read is **contended** if a write to one of its keys was unanswered at any time during it. Contended reads, read-backs and
  the rest are shown apart and together. An `MGET` is one request.
- **PING** is sent 500 times a second in each region, by the same pacing. For `tagged` it shares the reads' connections. For the stock kinds it has one of its own to each node,
  where no held read can delay it. It shows what the generator, the machine and the network cost before the store does anything.
  In the last line, `over_ping_ms` is the most by which any region's read p99 exceeds its own `PING` p99.
- A run is **void** if, in any region, the generator sent 1% of its requests more than `--max-lateness` late.
- **Write stall** is the longest time from when a write was due until it, or any later write from its region, was answered. It includes a
  write's ordinary latency.
- A write's **floor** is its shortest path: its region, the leader, the last node that it needs, and back. That leaves out the wait for earlier writes, so regional writes
  stay well above their floor while global ones flow, unless notices are on. It is shown when the
  geography is known.
- Shares of local, held, forwarded and refused reads, lapsed leases and changes of leader come from `INFO`, polled every 100 ms. Reads
  are **local again** from the first poll after which, for a second, a region's nodes answer reads and forward or refuse none.
- `leader_changes` counts the ballots begun while measuring, and `leader` is the leader at the end.

For `tagged` the generator uses the Go client, but by default without retries, hedging, other regions or `ONCE`, so that the figures
are the server's own. `--resilient` turns all four on and shows what an application sees. `--once` turns on only the last.

A cluster that `perch bench` starts has its distances emulated inside the generator's process. For the quietest figures, run `perch dev`
separately and pass `--config`. On a virtual machine, look at the steal time before believing a tail.

## Clocks
By default `perch dev`, and the cluster that `perch bench` starts, spread their wall clocks over 80% of `--max-clock-offset`. With a bound of 50 ms they also drift, and the outermost two are 50 ms apart after 25 s.
`--clocks` puts each clock in a place of your choice, without drift:

```sh
perch dev --clocks all=behind,use=ahead   # use is 50 ms ahead of all the others
perch dev --clocks apn=-20ms,euw-1=5ms    # the others are true
```

A target is a node, a region or `all`, and a later setting overrides an earlier one. `ahead` and `behind` are half the bound. Settings that break the bound are refused.

No one assignment is the worst for everything. The leader's clock sets [stop times](clocks.md), so a leader that is ahead makes writes wait longer, and one that is behind makes reads stop earlier. Try both,
and look at `leader` in the last line, since the leader may move.

## Emulated packets
By default `perch dev` and `perch bench` emulate distance with proxies, through which TCP sees neither distance nor loss. With `--network packets` they carry each node's IP packets, so that the kernel's TCP meets both.
That is the default if packets are lost or late from the start. It needs Linux 5.19, `/dev/net/tun`, and root or user namespaces. Without those the default falls back to proxies, and says why.

```sh
perch bench --geography rough          # kestrel, with 5 ms of jitter, 0.1% loss, and one packet in 500 a further 30 ms late
perch dev --lose 0.1%                  # on every link between regions, from the start
perch dev lose sae 5% --for 10s        # on one region's links, while it runs
```

`perch dev --help` lists the faults of links. As a flag, a fault holds from the start and outlasts `heal`. A geography file may set `loss`, `burst_loss`, `late`, `late_ms` and a table `[one_way_ms]`.
`--geography random-7` draws five regions from that number, with unequal ways there and back.
`perch bench` reports the emulator's packets, losses and own lateness (`wire` in the JSON).

## Comparing versions
`internal/lab/cases` runs a list of cases against one or more binaries in turn. Each run gets a fresh cluster in a folder of its own, on free ports. The binary named by `-perch`
generates the load and emulates the distances in all of them, so only the nodes differ (`perch dev --binary`, with `--no-sentinel` so that the first release can read the cluster file).

```sh
go build ./cmd/perch
go run ./internal/lab/cases -cases internal/lab/cases/reads.txt -only '^kinds/1ms/' -repeats 3 -parallel 4 ./perch-old ./perch
```

A line of the file has a name, the flags of `perch dev`, those of `perch bench`, and any `perch` commands to run first. Braces stand for each of their words, so this is four cases, from `hot/1ms/in-order` to `hot/50ms/pool`:

```
hot | --max-clock-offset {1ms 50ms} | --workload hot --client {in-order pool} | leader move use-1
```

`-parallel 4` divides the cores (`-cores`, by default all) into four sets with `taskset`, and runs one case on each. Two cores of a set are for the generator alone (`-generator-cores`). The cases still share the disk.

Each run prints one line: its number, the case, the binary, the worst region's figures in ms (p99 unless the name says otherwise), and the machine's load average. The folder with that number keeps
the whole report, the roster at the end and the nodes' logs. The data is deleted unless the run failed. The exit status is 1 if any run failed or had a wrong answer.

Two more comparisons check every answer:

```sh
internal/lab/cases/writes.sh ./perch    # five regions at 275,000 ONCE writes a second, on 32 cores
taskset -c 4-11 go run -C compare . one-node --cores 0-3 --systems "perch valkey"
```

With `CHECK=takeover`, `hiccups` or `memory`, `writes.sh` checks one promise under that load, and ends with `HELD` or `MISSED`.

## What is checked
A value is a function of its key and of the write that made it, so every byte of every answer is verified, from the start of the
warm-up. These are wrong:

- a value that was never written to that key, such as another key's, or one whose write was refused;
- a value that another had replaced before the read began, be that known from an acknowledgement or from an earlier read in any region;
- an absent key that no `DEL` can explain;
- two compare-and-sets that succeed on one value, or one that fails although nothing can have changed the key.

The checker assumes no order among overlapping writes, and a write that timed out may take effect at any later time, so a
correct store is not blamed. It does assume that nobody else writes these keys: leave some seconds after a run that ended with writes unanswered.

It is not complete. It judges each key alone, so it does not see whether an `MGET` is atomic; it accepts any absence while a `DEL` of that key
is unanswered; and it ignores the count that `DEL` returns. `perch verify` checks whole histories, at lower rates. The checker's memory grows with the
number of writes, not with the number of keys.

## One generator for each machine
```sh
perch bench --config cluster.toml --keys 200000000 --load-only            # once
perch bench --config cluster.toml --keys 200000000 --skip-load \
    --reads 2000000 --writes 25000 --seed 7 --regions euw --duration 15m  # on each machine, with its region
```
The rates are still those of the whole cluster, and each generator sends its regions' share. Start them together.

A generator takes about two cores for 400,000 keys a second and four or five for 1.2 million, and is punctual only with some to spare. If it must share a machine with a node, keep them on different cores (`taskset`). Each 200,000 requests a second
get a `tagged` client of their own, with `--connections` to each node. The stock kinds divide the region's connections instead. `pool` makes a system call for every request, and so needs several times the cores. To **split a region over several machines**, divide both rates by their number, and give each
a seed of its own, or none. The region's p99 is then at most the worst of theirs.

The generators do not talk to each other, so each can prove less. It still verifies every value, and catches any value that comes back after it has seen it
replaced, including the loaded one. It cannot judge another generator's value the first time it sees it, an absent ban, or a failed compare-and-set.
Its read-backs travel to other regions and are checked there, but not timed. It knows only its own writes, so some
contended reads count as uncontended, and more of its compare-and-sets fail.

## Fault trials
`--fault KIND[:TARGET][:DURATION] --trials N` injects a fault N times under one unbroken load, into a cluster that it starts. The duration is 5 s
by default. A trial ends when every node has held its lease under one leader for `--calm`.

| kind | what happens |
|---|---|
| `pause` | SIGSTOP, then SIGCONT |
| `kill` | SIGKILL, then a restart |
| `rolling` | SIGTERM, then a restart; each trial takes the next node |
| `cut` | the target's region is cut off from all others |
| `cutlink` | the link between two nodes is cut both ways; each trial takes the next pair, unless two are named |
| `deafen` | it can send but not receive |
| `slowsync` | each fsync takes 500 ms more (Linux) |
| `stutter` | frozen for 300 ms of every second |
| `starve` | starved of CPU (Linux) |
| `lose` | 2% of its packets are lost |
| `delay` | its round trips take 200 ms more |
| `scale` | every delay triples; no target |
| `spikes` | every link stalls for 50 ms every 2 s; no target |
| `blockudp`, `blackhole` | all datagrams are dropped, or those of over 1,000 bytes; no target |
| `muteudp` | its outgoing datagrams are dropped |

A target is `leader` (the default), `backup` (the leader's first), `responder` (another node in each trial, never the leader), `each`, the name of a
node or region, or several joined with `+`, as in `pause:leader+backup:5s`.

With `--readers`, a node that is frozen again and again, for under 1.5 s each time, [sits out](operations.md#network-and-hosts) from about its second trial, for up to 75 s.
Its neighbours answer meanwhile, but the trial and *local again* wait for every node.

The target's region counts as *stopped*, except under `cutlink`. Times are for the worst of the other regions, and counts are their sum.
Below the trials come the median and the worst of each column.

| column | meaning |
|---|---|
| usual stall | write stall before the fault |
| stall | write stall of the writes in flight at the fault or due during it |
| resume | from the fault until the first answer to a write begun after it |
| waking stall, second stall | write stall from the end of the fault, and whether it was 100 ms above the usual |
| slowest write, failed writes | over the whole trial |
| p99 from 3s, floor | of the writes from 3 s into the fault until its end; and the floor for the remaining nodes under the best leader among them |
| over PING | the p99 of all reads less that of `PING`, over the whole trial |
| read p99, failed reads | of uncontended reads, over the whole trial |
| not local | keys forwarded or refused, by `INFO`, which does not tell contended reads from others |
| lease lapses | in the other regions |
| ballots during, after | ballots begun during the fault, and from its end until calm |
| local again | from the end of the fault until the stopped region's reads are local |

## Checking whole histories
`perch bench` measures. Two other tools record every command and reply while nodes fail under load, and check the record against
[the promises](../../docs/guarantees.md). `perch verify` is part of the binary. [`blackbox`](../../blackbox) is a Go module of its own that shares no code with Perch.

```sh
perch verify                                   # 3 minutes of short faults
perch verify --long-faults 3m                  # then a pause and a cut of 3 minutes each
perch verify --duration 1h                     # from 30m on, long faults of 3 to 10 minutes are the default

go build ./cmd/perch
go run -C blackbox . -perch ../perch           # every short fault once: about 14 minutes
go run -C blackbox . -perch ../perch -long 3m  # then three long ones; -rounds 2 or more also adds them
go run -C blackbox . -perch ../perch -faults long-pause -long 10m -rate 50
```

`blackbox` keeps its record in memory. Allow 500 MB for each minute, or lower `-rate`.

| what they do | `perch verify` | `blackbox` | what must hold |
|---|---|---|---|
| Pause a node or cut it off for minutes. Its clients repeat their `ONCE` writes at other nodes, and half of them keep the first connection open. | `--long-faults` | `long-pause`, `long-cut`; `long-outage` pauses a majority | No token is in the log twice. Tokens are remembered for about 160 s, so use 3 minutes or more. |
| Pause each new leader about 0.7 s after writes have resumed, eight times. | `leaders-in-turn` | `leaders-in-turn` | Writes resume within 1 s each time. |
| Cut a node off twice a second, or kill it within a second of each start. | `flap`, `crash-loop` | `flap`, `crash-loop` | Every answer is right. |
| Raise `max_clock_offset` one node at a time while a clock is 200 ms slow, and lower it again. | | `roll-bound` | No read is stale. |
| Read keys of different ranges, and ask `KEYS`, `SCAN` and `DBSIZE`, while writes are in flight. | always | always | Each reply shows a prefix of the log, and none a shorter one than a reply that came before it was sent. `DBSIZE` is asked only of a cluster that began empty. |
| Send untagged pipelines of reads and writes, each in one packet. | always | always | They take effect in the order sent. No write takes effect behind a command that got `TRYAGAIN` or `LOADING`. |
| Keep a node busy with one pipeline for tens of milliseconds, while a hot key and then another key are written. | `long-pipelines` | `long-pipelines` | `GET second`, `GET first` never gives the new `second` and then the old `first`. |
| Resend a refused pipeline, as go-redis does. Resend a refused transaction without its `WATCH`. | | always | Nothing applies twice, and no watched transaction commits unwatched. |

`long-pipelines` is only a hard test where a majority of voters are a few milliseconds apart and another is far away. That is true of
`blackbox`'s default geography, but not of `kestrel`. So also run:

```sh
perch verify --geography internal/lab/verify/testdata/near.toml --readers 0 --faults long-pipelines --duration 1m
```

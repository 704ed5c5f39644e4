# First use

We followed the README and the operator's guide as a newcomer would: a fresh clone, empty build and module caches, and each command
as written. The machine was shared and busy (nine cores of 32, at a load of 35 to 50), so the times are on the slow side.

## What went wrong

| what a newcomer met | what we did |
|---|---|
| **`perch recover` refused to recover.** Of three voters, two were killed and one of those started again, and the survivor was the leader. `perch status` said "see `perch recover`", and that said "there is nothing to recover". | The restarted voter follows the old leader but cannot join, and was counted toward a majority all the same. Now only joined voters count. The one test had killed all three. `TestRecoverWhenTheLeaderSurvived` fails without the change. |
| `go test ./...` failed in `TestTheLogAgreesWithAMap`. | Two changes had crossed: a store now refuses a log without a first checkpoint, and that test saved none. It does now. |
| `go run ./cmd/perch dev` suggested `perch status`, which is "command not found". The README also went over to `perch` without a word. | The hints now begin as the command did, and the README says how to install it. |
| `perch status` said only `required flag(s) "config" not set`. | It names the file that `perch dev` writes. |
| The operator's guide built `./perch` and then ran `perch`. It did not say which files go to which machine, what to run without systemd, or what a voter is. | It does now. |
| A second `perch dev` ended its advice with "resource temporarily unavailable". `perch verify` left a folder that git did not ignore. | Mended. |

## The commands

| command | outcome |
|---|---|
| `go run ./cmd/perch dev` | Ready after 56 s, with 48 modules to fetch. Ctrl-C stops it cleanly, and the next start has the data. |
| `go test ./...` | 169 s. |
| `redis-cli … SET`, then `GET` in Asia | 181 ms, and the right value. |
| `dev pause leader --for 3s`, `dev cut apn`, `dev heal` | A new leader after 440 ms; `NOLEASE` with its reason; a lease again after 594 ms. |
| 11 other faults of `perch dev`, each with `--for 1s` | Each is applied and undone. A wrong target gets the list of right ones. |
| the two examples; `TAGGED`, `ONCE`, `XLEN`, `XRANGE`, `XADD` | As described. |
| `perch bench`, with `--workload hot --config`, and with `--fault pause:leader:5s` | No wrong answer, and a worst stall of 692 ms. All three were `VOID`, rightly, on so busy a machine. The guide now says what to do about that. |
| `perch verify`, and with `--config` | Both pass: 192 s and 34 faults; 10 s and none. |
| `perch user`, `perch certs`, `useradd`, `install` | As written. A node runs as the user `perch` from the installed files. |
| `perch init`, `perch status`, `perch completion bash` | 2 s to form three voters, with TLS and host names. With a node missing, `init` names it and gives up after 10 s. |
| `redis-cli --tls`, `/readyz`, `/metrics` | A write outside the user's rights gets `NOPERM`. `promtool` accepts the metrics, the guide's configuration and the 17 alerts. |
| `perch import`, from a file and a pipe | 200,000 keys in about a second. |
| `perch roster pin`, `strict`, `unpin`, `show`; `perch leader move` | As described. |
| replacing a node with an empty folder, and under a new name | Ready within 6 s; `member add` returns after 2 s. |
| `perch certs --renew`; replacing the authority in three rounds | All three nodes are ready after each of the nine restarts. |
| `perch backup`, `backup check`, `backup --salvage`, `perch restore` | The new cluster has the data, at the same position and hash. |
| `.ci/run`, less the one failing test above | It passes, in 15 minutes. |
| the model's command in `spec/README.md` | It shows the flaw's trail. Git now ignores the files that it leaves. |
| the four fuzzers, for 3 s each; `TestSeeds` with 50 seeds | They pass. |

## A second time, before the release

The same again at 194cfde, on four cores: the README, and the guides to operations, security, import, the roster and hot keys. `perch dev` was ready after 51 s.
No answer was wrong, and every procedure worked as written, except as below. The `useradd` and `install` lines, `promtool` and `.ci/run` were not repeated.

| what a newcomer met | what we did |
|---|---|
| **`go test ./...` passed, but took 510 s**, from empty caches and beside the commands above. `internal/lab/sim` took 369 s of the 600 that Go allows a package, and 454 s on two cores, beside the packages that follow it. | The README gives the time. On two cores `-short` takes 359 s with the libraries built. On under four, the simulator plays as few seeds as with `-short`, unless it is given another `-timeout`. A profile shows the time spread over many tests and functions. |
| With a wrong password or `ca.crt`, `perch status` said "no node that answers has data" of a healthy cluster, and advised starting its nodes. | It says "no node gave its status", and why. |
| After the three steps that replace the authority, `perch certs` failed: "private key does not match public key". | The guide had left the old `ca.key` in place. It has a last step now. |
| `perch status` showed a removed, stopped node as "on probation for being slow". | It says that only of a node that the leader hears. |
| Ten seconds after `perch leader move euw-1`, the leader was back in `use`. | That is the placement at work. The command's help and the roster's guide say so. |
| With no cluster running, `perch bench --config` said `perch: perch: no node can be reached in region ""`. | Mended. |

While the tests had the same four cores, two imports of 100,000 keys made the nodes of `perch dev` lose and regain their leases again and again. On idle cores one cost no lease.

## A third time, on the release

The README and the operator's guide at eb50fd4, from empty caches, on eight cores of a busy machine. `perch dev` was ready after 39 s, and `go test ./...` took 332 s.
The `useradd`, `install`, `systemctl` and `sysctl` lines and `.ci/run` were not run.

| what we tried | outcome |
|---|---|
| `go test ./...` | **One test failed**, `TestRepliesAreRedis`: another local cluster had taken its port. `devcluster` sees that random ports are free and only later binds them, so two that start together can collide. The package passed when run again. Since then a cluster holds the UDP ports of the same numbers for as long as it runs, which keeps others off them. |
| two rolling restarts of three voters, with TLS, under `INCR`s | Each node was ready 2.2 to 2.4 s after its start. The count equals the 369 acknowledged, and the slowest took 161 ms. |
| one node of 1a57629 (peer format 3) among new ones, and the reverse | It is refused, and the logs say which to upgrade. It answers `NOLEASE`, and the others go on. `perch status` says only that it hears too few voters, which the guide now tells. |
| the whole cluster stopped, and upgraded on its old folders | Ready after 2.2 s, with its keys, a lifetime and a `ONCE` token. The guide gave no steps, and does now. |
| `PerchTimeInDoubt`, in a running Prometheus: of three voters, one an hour ahead and another stopped | It fires at both that are left. The metric rose 6 to 14 s after the stop, and fell when the voter was back. |
| `PerchLinkDown`, after `perch dev cut-link euw apn` | It fires after its ten minutes, at `euw-1` alone. The metric is also 1 for a peer that is merely down, which the guide now says. |
| `perch verify --duration 3m` | It passes, with 37 faults. Writes resumed within 751 ms. |
| the README's benchmarks, once each | No wrong answer, and stalls of 653 and 715 ms. `steady` and etcd's run were void. Peak reads were 1.2 million a second, under the README's range from idle machines. The comparison leaves `compare/charts`, which git now ignores. |

## The systemd unit

**It has never run under systemd**, which this machine does not boot with. `systemd-analyze verify` of systemd 252 finds nothing wrong, and `systemctl enable` makes its link.

We followed the guide's `useradd` and `install` lines, and ran the unit's `ExecStart` for three nodes with TLS and users, in an imitation of its sandbox made with `unshare` and `setpriv`:
as `perch`, with no capabilities, no new privileges and an empty environment; `/`, `/etc`, `/var/lib`, `/proc/sys` and `/sys` read-only but for the node's own folder; no homes, and a private `/tmp`.
They formed a cluster, and served a write, reads and a backup. A node with damaged data set it aside and was repaired. SIGTERM and removal each ended a node with status 0, so
`Restart=on-failure` should leave it stopped. In a separate start, `strace` saw only `AF_INET` and `AF_INET6` sockets, and no call that `RestrictNamespaces` or `LockPersonality` forbids.

Not tested: systemd's own filters of system calls, `PrivateDevices`, `ProtectKernelModules`, `MemorySwapMax`, its restarts, the order at boot, and `LimitNOFILE=65536`, as the machine allows only 20,000.

## Not tried

- All nodes were on one machine.
- The `sysctl` lines of the guides, which would have changed a shared machine.
- The long runs: `perch verify --duration 1h`, 100,000 seeds, and those of [performance.md](../../docs/performance.md).

## Left as it is

In the state of the first row, the stranded leader still calls itself the leader in `INFO` and in `perch_is_leader`, so `PerchNoLeader`
does not fire. `PerchNoVoterToSpare` does, since no voter is ready.

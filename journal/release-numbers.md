# Release numbers, and installing 0.11

**The problem.** Releases were named by commits, in the manual and in a changelog of 7,700 words. Nobody could tell from two names which was the later. A package had whatever number its builder typed, and a plain build said `(devel)`.

## The numbers

Ten commits had been called releases, two more than the manual named. They are 0.1 to 0.10 in their order, and [the changelog](../CHANGELOG.md#releases) maps them. Its formats and levels are what each one's own `perch version` printed.

| where the number stands | verdict |
|---|---|
| A git tag | A copy of the source has none, and neither has a build without git. |
| The linker's flag alone, as before | Only packages get it. |
| **`version.Release`** | Chosen. `perch version`, `INFO`, the metrics, the packages and the chart take it from there. A build from a checkout adds its commit. A test holds the changelog's table to it. |

`packaging -version` stays, since the old manual's example was 1.2.3, and `apt` would take 0.11.0 for a downgrade from that.

The changelog keeps every step that still holds, and has under half of the words. It lost the lists of mended bugs, which [have pages of their own](bugs/README.md), and steps that a later release overruled.
My first draft said that only the backups of 0.7 are unsigned. Restoring each release's showed that those of 0.8 are too.

## As a new user

All of this ran on cores that other work shared, once each.

| tried | result |
|---|---|
| `go run ./cmd/perch dev` and the example, with an empty home and only Go on the `PATH` | Worked. |
| The README's tests in the same way, on two cores and with no network | 5 min 24 s, of which the simulator took 193 s. **Four tests failed,** since they looked for `sh` or `true` on the `PATH`. They now name `/bin/sh`. A later run passed, but took **7 min 57 s** while the machine's load was 75 to 140. Its CPU time had grown from 557 to 673 s, so the 6 minutes need a check on quiet cores. |
| The `.deb`, by `apt` in a minimal Debian 12, as the manual says: three machines as network namespaces, with TLS, users and an edge | Worked. The units' commands ran as the user `perch`, **but not under systemd.** |
| The archive, and `go install` in a clone of a local git URL, each outside the checkout | `perch bench` on five regions had no wrong answer and no failure. |
| The manual in the packages | It lacked its charts. Mended. Its links to the journal and the source lead nowhere. |

The image and the chart had only their tests. No container engine or kubelet ran them.

## Old data

Each of the ten releases was built from its commit, and ran three voters. A script filled them with every type that the release had, binary keys, large values and collections, deadlines, tokens, a transaction and a script.
It kept its own model, and compared every key, value and deadline with that at every node, as well as the tokens' replies and the log's hash. A cluster had 2,700 keys, and some thousands more from three writers that ran into the stop.

| 0.11 was given | from |
|---|---|
| The folders after `kill -9`, and after SIGTERM. They were compared before and after `perch upgrade`, and again after more writes and another `kill -9`. | all |
| The same folders, by `perch backup folder` | all |
| A backup file | all |
| Scheduled backups, and the same after 0.11 had gone on with them | 0.7 and later |

Everything agreed, early in the work on 0.11 and again after its changes to the log and collections.
One restore of the second pass was refused, for a gap. The script had copied a location that was still being written, and its copy lacked the last segment. The original had no gap. The script now pauses the nodes while it copies, and that release then passed.

The changelog's rolling upgrade also worked from each of 0.6 to 0.10, with TLS, a user and one writer, led by `--can-stop`. No acknowledged key was missing afterwards, or after a restore.

Not tried: old folders after a power cut, with more data than memory, or of readers; backups in S3; a TLS cluster of 0.5 or earlier.

# The manual's contradictions, and where it is weaker than the brief

A review of c38c3840, by someone who wrote none of it, found 20 places where the documents contradicted each other, and 11 where they promised less than the brief.
Each was read again against the code after 918943ab. *Ran* means that it was also tried on real processes then. The other evidence is the code, or the linked page.

## Contradictions

| | what differed | what is so | settled |
|---|---|---|---|
| C1 | No fault costs a right answer, yet wrong clocks and old disks do. | [Both](bugs/slightly-wrong-clock-lets-two-reads-disagree.md) [still can](bugs/old-side-without-evidence-serves-on.md), in fewer cases. | Known issues. The README's promises point to them, and to the assumptions. |
| C2 | Takeovers meet their target, yet some take 1.13 to 1.6 s. | Promise 5 is broken inside its conditions. | Known issues. The README, the guarantees and the performance page say so. |
| C3 | `UNKNOWN` comes within 4 s, or later. | [Later for a client that outruns the cluster](bugs/late-answers.md). | A known issue, named beside the 4 s. |
| C4 | A read of a hung disk ends after 2 s, or never. | After 2 s. | [Fixed](bugs/hung-disk-holds-gets-of-keys-in-memory.md). |
| C5 | A read waits at most the clock bound, or 400 ms. | The bound holds with stop times, while no node fails. Reads of keys in flight [wait for a takeover](notices.md). | Both pages say so. The 400 ms are a known issue. |
| C6 | A lapsed replica refuses reads, or forwards them. | It tries to forward, and then refuses. Ran. | The guarantees say so. |
| C7 | Reads are local, yet some are not. | They are local at a responder with a lease. Scans and reads of the log never are. | The README and the commands say so. |
| C8 | A partition repeats no write, yet clients resend. | A change of master repeats none. A lost reply can. | The changelog is corrected. Resends are known issues. |
| C9 | A lost region stalls writes for under 1 s, or for 6. | Its own Sentinel clients wait about 6 s. | The guide says so. A known issue. |
| C10 | Full disks give `OOM`, or `TRYAGAIN`. | `OOM` at a node or an edge. `TRYAGAIN` under `ONCE`, and in the Go client. Ran. | The guide has all four. |
| C11 | `--memory` is a bound, and a container needs a tenth or an eighth more. | [It can be passed](bugs/restart-loads-every-token.md). The chart gives an eighth. | A known issue. The settings, the flag's help and the guide agree. |
| C12 | `perch upgrade` cannot be undone, or only sometimes. | Only if it raises the level. Ran, from three releases. | The help, the guide and the changelog agree. |
| C13 | A key's last line wins, or only with `--literal`. | Always in tab-separated text. In CSV and JSON Lines, only with the flag. | The page and the help agree. |
| C14 | `PerchCertificateAboutToExpire` is a ticket, or a page. | A page. So is `PerchBackupMayLoseLog`, which was misplaced too. | Both are moved. |
| C15 | Unnamed commands are left out, yet `SEQ` and `SENTINEL` exist. | That holds for Redis's commands. | The page names the others, or links to them. |
| C16 | Earlier releases refuse new folders, yet b12bfda drops writes. | [It takes only those of 580e070](bugs/older-release-opens-newer-folder.md). | The changelog is corrected. |
| C17 | A node dials its file's address, or learns one from the log. | [The file overrules the log](bugs/corrected-address-hangs-member-add.md), for the names that it has. | The changelog is corrected. |
| C18 | A failed recovery loses nothing, or may. | It overwrites nothing before its commit. After that, [an old disk can cost writes](bugs/killed-recovery-on-an-old-disk-loses-a-write.md). | The changelog is corrected. A known issue. |
| C19 | 275,000 writes a second are a result, or a miss. | A miss, in a run of 15 s. | The README says so. |
| C20 | The edge leaves a frozen node within milliseconds, and the Go client after 20. | 12 ms beyond a round trip, and 20. | The help and the page of clients give those. |

## Weaker than the brief

None of these is wholly mended. Each is a miss, and the manual says so.

| | the brief | what is so | where the manual says it |
|---|---|---|---|
| W1 | Writes survive any minority of replicas. | Readers do not count, and disks must keep what they sync. A sole voter now [notices a damaged last write](bugs/sole-voter-drops-a-damaged-last-write.md). A recovery on an old disk can lose writes. | The first promise; known issues of lost data |
| W2 | No forks. | Old disks with old files can still fork. [Fewer sides go on](two-sides.md) once they meet. | Three known issues of wrong answers |
| W3 | No read is stale. | [Expired keys are hidden](bugs/expired-key-is-read.md), and [a slightly wrong clock hides no acknowledged write](bugs/unseen-bad-clock-gives-stale-reads.md) on even links. Other wrong clocks, and a stock client's own cache, can be stale. | Known issues of wrong answers; the guarantees |
| W4 | Clocks drift by up to 50 ms. | The bound is between two clocks, so 50 ms each way needs `"100ms"`. `perch dev` keeps its clocks within its 50. No figure of speed was taken at 100. | The guide's section on clocks; the README's row for 50 ms |
| W5 | Writes resume within 1 s. | [A far voter](bugs/slow-backup-takes-over.md) no longer breaks that. Two cut links, a second sick voter, blocked UDP, full links and starved cores do. | Known issues of stalls |
| W6 | A minority's crash leaves the store working. | With one voter of three down, [another's restart stops it](bugs/restart-with-a-voter-down-stops-all.md). | A main limit, and a known issue |
| W7 | Writes stay under 300 ms. | p99 is 306 ms with jitter, and more on wider networks. Only `perch roster strict` drops a region that reads. | A known issue |
| W8 | A write waits for its own range's responders. | It waits behind earlier ones too, unless notices are on. | A known issue |
| W9 | A paused responder is dropped proactively. | Writes wait until its grants run out. Only one that keeps freezing is refused them. | A known issue |
| W10 | Reads are local while writes flow. | They are local, but wait for the clock bound, or with none for the write. | A main limit |
| W11 | 200 million keys, 2 million reads and 25,000 writes a second. | Shown once, on 6106633 or earlier, with one region void. | A main limit; the performance page |

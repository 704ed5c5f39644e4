# Verdicts on the known faults and leads of c38c3840

A review of c38c3840 made two lists. One has 105 numbered *rows*: ways to fail that the manual, the journal or the tests admitted. The other has 90 *leads*: suspicions from reading or from one run, numbered here in their order.
Each gets a verdict below, and one with several clauses gets several. Bugs that were on neither list are among [the bugs](bugs/README.md).

- **Fixed** (151 clauses): the named test is in the tree, and a page or commit has the fix. Many fixes apply only after `perch upgrade`.
- **Tried, did not show** (35): somebody ran it. That is no proof, and where nothing is linked, this page is the only record.
- **Impossible** (24): the link has the argument. It has had a second reader only where that is said.
- **Open** (63): it has shown, or follows from the design.
- **Open, not tried** (20): nobody has tried to show or mend it since the review. [Each costs time or space](runs/the-untried-clauses.md), or is a gap in the tests.

| | what goes wrong | verdict |
|---|---|---|
| | **Known: lost data** | |
| row 1 | A recovery on an old disk is killed, and a write that a returning voter has is lost. | [Fixed](bugs/killed-recovery-on-an-old-disk-loses-a-write.md): `sim.TestR14ARepeatedRecoveryKeepsAWriteThatAReturnedVoterHas`. That is for an attempt that never started. |
| | The same, if the attempt has started, or an absent voter may have started it. | [Impossible](details/guarantees.md#what-no-system-can-avoid). The displaced write is now reported. |
| | The same, if the attempt took over an unacknowledged entry for that slot. | [Fixed](bugs/killed-recovery-ranks-a-proposal-over-a-write.md). |
| row 2 | A removed voter and an old disk pass for a majority in `perch recover`. | [Impossible](bugs/removed-voter-and-old-disk-pass-for-a-majority.md). A second reader agrees. |
| | So does a replaced voter's folder, if no node in reach knows better. | [Impossible](details/guarantees.md#what-no-system-can-avoid). |
| | So does one that was replaced under 4277865, and has no `PROCESSES`. | Tried, did not show. A voter was replaced under 4277865, and its old folder put back, with and without `PROCESSES`. `perch recover --yes` refused both. A folder of a still earlier release was not tried. |
| row 3 | Old disks with an old cluster file take writes while cut off. | [Impossible](bugs/old-disk-with-an-old-file-serves-alone.md). A second reader agrees, if a sole voter must start unattended. |
| row 4 | After two rollbacks of one folder, only the true side stops. | [Fixed](bugs/second-rollback-stops-the-true-cluster.md): `sim.TestR21AVotersTrueDiskDoesNotLeaveOnlyTheOldSideServing`. |
| | Only the true side stops if the old side runs an earlier release. | [Fixed](bugs/fork-with-an-earlier-release-stops-only-the-true-cluster.md): `sim.TestR21TheClusterDoesNotStopAloneBesideAnEarlierRelease`. |
| | Both sides then serve. | **[Open](bugs/old-side-without-evidence-serves-on.md)**. |
| row 5 | A sole voter drops a damaged last batch unnoticed. | [Fixed](bugs/sole-voter-drops-a-damaged-last-write.md): `store.TestASoleVoterTellsADamagedLastWriteFromATornOne`. |
| | The same for the end of a manifest. | [Fixed](bugs/scrub-skips-the-manifest.md): `store.TestARunningNodeFindsADamagedManifest`. That test has a running node. Damage while it is stopped was not aimed at. |
| row 6 | A failed or interrupted import destroys a collection. | [Fixed](bugs/failed-import-destroys-what-perch-had.md): `compat.TestAnImportThatFailsLeavesEachKeyWhole`. |
| row 7 | A restore to a time omits an earlier write. | [Fixed](bugs/restore-to-a-time-drops-earlier-writes.md): `kv.TestASkewedClockNeverMovesAWriteAcrossATimeLimitUnnoticed`. |
| | The same, with a voter down and a wrong clock at the keeper. | [Fixed](bugs/restore-to-a-time-trusts-the-keepers-clock.md): `replica.TestTheSkewCoversTheKeepersOwnClockWhileVotersAreDown`. |
| | It keeps a later write, which a slow clock dated before all nodes restarted. | [Fixed](bugs/restore-to-a-time-forgets-a-slow-clock.md): `kv.TestASkewedClockNeverMovesAWriteAcrossATimeLimitUnnoticed`. |
| | The same, with a reader that hears no voter. | Tried, did not show. It stopped taking writes within 0.8 s, while its dates were still exact. All 24 restores to such times were right. |
| | The same, with a skew under a round trip. | [Impossible](runs/the-untried-clauses.md): such a skew measures like a lopsided link. It kept a later write, within the round trip that the manual states. |
| row 8 | A damaged or lost backup object raises no alert. | [Fixed](bugs/emptied-backup-object-raises-no-alert.md): `keeper.TestAnObjectThatIsLostOrDamagedBringsAWarningAndAFullBackup`. |
| | A restore ends short once the last segments are lost. | [Fixed](bugs/emptied-backup-object-raises-no-alert.md): `keeper.TestARestoreNoticesThatTheLastSegmentAndTheHeartbeatAreLost`. |
| | Later damage to an object over 8 MiB. | [Fixed](scheduled-backups.md#open): `keeper.TestLaterDamageToALargeObjectIsFound`. |
| | Segments that are lost with their receipts. | **[Open](scheduled-backups.md#open)**. |
| row 9 | A long outage of the backups' location leaves a gap. | **[Open](bugs/long-outage-of-the-backups-leaves-a-gap.md)**. An alert now comes first. |
| | A late segment of a lost log blocks restores. | [Fixed](bugs/late-segment-blocks-every-restore.md): `keeper.TestALateObjectOfALostLogIsSetApart`. |
| row 10 | A blocking pop at an edge gets `UNKNOWN`, and its element is gone. | [Fixed](bugs/long-outage-loses-a-popped-element.md): `relay.TestAPopLosesNothingInAnOutageThatOutlastsIt`. |
| | The same with `REPLYLOST`. | [Fixed](bugs/one-crash-loses-large-popped-elements.md): `kv.TestAWriteWhoseReplyCannotBeKeptTakesNothing`. |
| | The same across `perch recover` on good disks. | [Fixed](bugs/lossless-recovery-loses-popped-elements.md), from level 2. That page names its tests. |
| | The same for a pop that is sent straight to a node, or whose client leaves. | [Fixed](bugs/pop-in-doubt-loses-its-element.md), unless the node or edge itself ends. |
| row 11 | A backup from folders counts an emptied voter without a word. | [Fixed](bugs/backup-of-too-few-folders-is-silent.md): `node.TestABackupFromFoldersSaysIfItMayLackAcknowledgedWrites`. |
| | `--skip-log` and `--salvage` can lack acknowledged writes. | [Impossible](bugs/backup-of-too-few-folders-is-silent.md). They are on no disk that those can read. |
| row 12 | Most disks are rolled back together, and a reader's last copy of a write is set aside. | [Fixed](bugs/rollback-of-the-voters-loses-a-readers-write.md): the voters stop when that reader returns. |
| row 13 | A snapshot replaces differing data after 64 changes of leader. | [Fixed](bugs/snapshot-replaces-data-that-cannot-be-compared.md): `sim.TestR21ASnapshotSetsAsideWhatItCannotBeComparedWith`. |
| row 14 | After a full disk, one run counted 1,323 keys of 12,500. | [Tried, did not show](runs/ten-minutes-on-full-disks.md). None of 7,701 writes was lost. [A wrong estimate](bugs/info-keyspace-misses-most-keys.md) may explain the count. |
| row 15 | `init` or `restore` makes a second cluster of an emptied member that is cut off. | [Impossible](founding.md#what-we-got-wrong-and-what-is-left). |
| | The same if a far peer's redial outlasts the new node's 1.5 s of listening. | Tried, did not show. With TLS, `init` was refused in all six tries at a round trip of 300 ms, and all three at 500 ms. Proxies gave the distance, with no loss. |
| row 16 | 4277865's unfinished recovery hides writes; 5f1066c may replay a crafted value; b12bfda drops a newer folder's writes. | Impossible: all three are faults of those programs, which no later release can change. |
| row 17 | A `log` and a `state` from two lives of a node pass for whole. | Tried, did not show. Four mixes were each set aside as damaged. |
| | `member add` succeeds before it is saved. | [Fixed](bugs/add-returns-before-it-is-saved.md): `sim.TestANewVotersDiskCountsInARestart`. |
| | So does `member remove`. | [Fixed](bugs/remove-returns-before-it-is-saved.md): `sim.TestARemovalIsOnDiskWhenItsCommandReturns`. |
| | Sectors are reordered within one write. | Tried, did not show. Power cuts zeroed random unsynced pages of 4 KiB, and kept later ones: 12 times at a sole voter, and 6 at three. All 2,373 acknowledged writes stayed, and no start found damage. |
| row 18 | Wrong clocks end keys early: by 250 ms for a minority, and without bound for a majority. | [Fixed](bugs/wrong-clocks-end-keys-early.md) for a clock that is provably wrong. The rest is an assumption. |
| | One wrong clock of two ends them early without bound. | [Fixed](bugs/removing-a-voter-ends-keys-by-the-fastest-clock.md): `calendar.TestHalfOfTheVotersEndNoKeyEarly`. |
| | Full disks cut the stream below `log_max_size`. | **[Open](runs/the-untried-clauses.md)**. It showed, as designed. A reader gets an error, and no silent gap. |
| | **Known: wrong answers and repeated writes** | |
| row 19 | A copy from before the upgrade serves in view of the cluster. | [Fixed](bugs/copy-from-before-the-upgrade-serves-in-view-of-the-cluster.md): `sim.TestR15AnOldDiskYieldsToReturnedNamesWithoutASharedSecret`. |
| | The same if the node's key was replaced. | [Impossible](two-sides.md#what-stays). |
| row 20 | Both sides of a fork serve for ever. | [Fixed](bugs/both-sides-of-a-fork-serve-for-ever.md): `sim.TestR21AtMostOneSideServesAfterTheOldDiskWasReplaced`. |
| | The same if the old side has removed every node that it hears. | [Impossible](two-sides.md#what-stays). |
| row 21 | A clean stop repeats part of a stalled pipeline of go-redis or node-redis. | [Fixed](bugs/stop-repeats-a-stalled-pipeline.md): `server.TestNoClosingCutsAPipelineOfAResenderThatStallsForFiveSeconds`, `compat.TestNodeRedisResendsNoPipelineThatAStopCuts`. |
| | The same for an unknown library, or a client that is itself paused. | [Impossible](bugs/one-rule-for-closing-costs-some-clients.md#why-the-rest-stays). Only the bound can move. |
| row 22 | A stop and a pause together repeat writes. | [Fixed](bugs/stop-and-pause-repeat-writes.md): `server.TestNoWriteStartsInAPartingIfItsClientMayResend`. |
| row 23 | A clock just outside its bound hides an acknowledged write. | [Fixed](bugs/unseen-bad-clock-gives-stale-reads.md): `sim.TestR9AClockWithinTheChecksMarginHidesNoAcknowledgedWrite`. |
| | It lets two reads of a write in flight disagree. | [Fixed](bugs/slightly-wrong-clock-lets-two-reads-disagree.md) from 6 ms beyond the bound. The rest is an assumption. |
| | Uneven links hide a wrong clock, also at a restarted reader or a cache. | [Impossible](details/guarantees.md#what-no-system-can-avoid). [It showed in 3 simulated runs of 40](bugs/unseen-bad-clock-gives-stale-reads.md). A longer wait would narrow it, and was not built. |
| row 24 | An excess within the margin. | As row 23. |
| | Drift in its first half second, two nodes that are cut apart, or a chronyd that is wrong about its error. | [Impossible](details/clocks.md#what-cannot-be-noticed). They are stated assumptions. |
| | Clocks 50 ms from true time need a bound of 100 ms, and `perch dev` has 50. | [Impossible](bugs/clocks-50ms-from-true-time.md): the bound is the operator's promise. The nodes of `perch dev` share one clock. |
| row 25 | A write repeats at an edge after its connection has waited for a node. | [Fixed](bugs/edge-wait-for-a-node-repeats-a-write.md): `edge.TestTheWaitForALoginCountsTowardsTheDeadline`. |
| | The same behind a slow node that has its lease. | [Fixed](bugs/edge-pipeline-of-far-reads-repeats-a-write.md): `relay.TestOnlyALongPipelineGetsMoreTimeForItsProgress`. |
| | The same for a slow pipeline of 64 commands or 1 MiB. | **[Open](bugs/edge-pipeline-of-far-reads-repeats-a-write.md)**. It can still outlast the client's time-out. |
| | A stopping edge cuts a pipeline after 10 ms of silence. | [Fixed](bugs/edge-restart-repeats-a-pipeline.md): `edge.TestAStopWaitsForTheRestOfAPipeline`. |
| row 26 | Stock clients resend writes when an edge crashes or freezes. | [Impossible](details/guarantees.md#what-no-system-can-avoid). |
| | An edge ignores `only-watched`. | [Fixed](bugs/edge-ignores-only-watched.md): `compat.TestAnEdgeHeedsOnlyWatchedAsANodeDoes`. |
| row 27 | Stock clients resend writes when a node crashes or freezes, or a sentinel's answer is late. | [Impossible](details/guarantees.md#what-no-system-can-avoid). |
| | So does an unnamed client that follows a hand-back after 0.9 s. | [Fixed](bugs/one-rule-for-closing-costs-some-clients.md): `sentinel.TestAHandBackRunsNoWriteOfAnUnnamedFollowerThatStallsOrIsSlow`. That is for go-redis and node-redis. Others fall under the argument above. |
| row 28 | After a crash or a stop, ioredis and node-redis run a transaction unwatched. | [Fixed](bugs/ioredis-loses-its-watch-in-a-crash.md), at the price of [some refusals](lost-watches.md). |
| | After a crash, redis-py runs a transaction twice. | [Impossible](details/guarantees.md#what-no-system-can-avoid). |
| | `only-watched` misses its own pipeline. | [Fixed](bugs/only-watched-misses-its-own-pipeline.md): `server.TestANameGuardsTheRestOfItsPipeline`. |
| row 29 | Tracking misses a script's undeclared keys. | [Fixed](bugs/tracking-misses-a-scripts-undeclared-keys.md): `server.TestAScriptsUndeclaredKeysAreTracked`. |
| | A tracking cache is stale until its invalidation comes. | **Open**. A limit, as in Redis. |
| row 30 | A slow read behind a write that has waited makes the client resend. | [Fixed](bugs/stop-and-cut-repeat-a-write-before-a-scan.md): `server.TestANodeInDoubtGivesUpASlowReadBehindAWriteThatHasWaited`. |
| row 31 | A sound block in the wrong place is served. | [Fixed](bugs/misplaced-block-gives-wrong-values.md): `store.TestNoReaderTakesABlockOfAnotherFile`. |
| | So is a value that was altered with all its checksums. | **[Open](bugs/altered-value-is-served.md)**. |
| | A forked node answers for a few round trips. Audits skip tokens. | [Impossible](../docs/guarantees.md#what-no-system-can-avoid) while reads are local. An altered token, like an altered value, needs forged checksums. |
| | A recovery can settle a dispute for the altered side. | [Impossible](details/guarantees.md#what-no-system-can-avoid). |
| row 32 | A plain token applies twice after 2 minutes. | Tried, did not show. Copies were held for 172 s in 18 ways. A client that itself resends so late is still not covered. |
| | A token is lost with the write that a restore or recovery lost. | [Tried, did not show](runs/the-untried-clauses.md). The repeat then applies once. |
| | A watched `EXEC` that is resent elsewhere under `ONCE` runs unwatched. | [Fixed](bugs/once-resends-a-watched-exec-unwatched.md), at the price of [some refusals](lost-watches.md). |
| row 33 | Commands behind a waiting `SUBSCRIBE` do not see it. | [Fixed](bugs/subscribe-behind-a-write-comes-late.md): `server.TestCommandsBehindASubscriptionThatWaitsSeeIt`. |
| | `SMOVE` raises its events in another order than Valkey. | Tried, did not show. A node and Redis both gave `srem`, `del`, `sadd`. |
| row 34 | An import stores headers, and merges keys of broken UTF-16. | [Fixed](bugs/import-stores-headers-and-merges-keys.md): `bulk.TestAFirstRowThatCouldBeAHeaderIsRefused`, `bulk.TestBrokenUTF16IsRefusedWithItsLine`. |
| | It takes swapped columns, or a header that looks like data. | [Impossible](bugs/import-misreads-files.md). |
| | A second `--from` leaves a key that the source has deleted. | [Fixed](bugs/second-import-keeps-a-deleted-key.md): `compat.TestASecondImportIsNoSuccessWhileItKeepsADeletedKey`. |
| row 35 | A stopped or repeated `SCRIPT FLUSH` takes effect. | [Fixed](bugs/script-flush-runs-when-it-should-not.md): `kv.TestACommandThatIsStoppedNeitherLoadsNorFlushesScripts`. |
| row 36 | Unread differences from Valkey may be wrong answers. | [Tried, did not show](runs/testing-applications.md). Each kind in 810,000 replies was read. The small differences stay. |
| | Scripts differ from Valkey's in ways that no page lists. | [Fixed](bugs/lua-differs-from-valkey-unlisted.md): `script.TestTheMendedLanguageIsValkeys`. |
| | `PUBLISH` counts one node's subscribers. | **Open**. A limit. |
| row 37 | A write passes one in doubt after `AUTH`. | Fixed in 84a9c23f: `sim.TestAWriteKeepsItsPlaceWhenItsConnectionChangesUser`. |
| | ioredis resends `XREAD` from `$`, and skips an entry. | [Impossible](../docs/clients.md). The copy is a new request. |
| | `LOGID` names a log of zeros, or an earlier era. | [Fixed](bugs/new-node-names-a-log-of-zeros.md): `server.TestANodeNamesNoLogByAStatusFromBeforeItsLease`. |
| row 38 | A pause that the host hides from the clock outlasts a lease. | **[Open](bugs/hidden-pause-outlasts-a-lease.md)**. An assumption of every lease. The simulator shows it. |
| row 39 | Two rolling upgrades had no verdict. | [Tried, did not show](runs/testing-the-fixes-to-c38c3840.md#the-record). Those two were not repeated. Later upgrades showed only [a stale null](bugs/stopping-edge-gives-a-stale-null.md), which is fixed. |
| | **Known: crashes** | |
| row 40 | An empty node panics when a cache reaches it. | [Fixed](bugs/empty-node-panics-on-cache-renewal.md): `sim.TestAnEmptyNodeRejoinsWhileACacheRenewsAtIt`. |
| row 41 | A panic in a command would end every node. | [Tried, did not show](bugs/reused-token-crashes-a-majority.md). 1.5 million random commands caused none, once a panic in shaping replies was fixed. Nothing contains one, since to go on could fork the data. |
| row 42 | A node passes `--memory` after a crash and a restart with less. | [Fixed](bugs/restart-loads-every-token.md): `node.TestAStartThatWouldPassItsMemorySaysHowMuchItNeeds`. |
| | The smallest node passes that under plain writes. | [Fixed](bugs/small-node-passes-its-memory.md): `node.TestTheSmallestNodeStaysWithinItsMemoryUnderWrites`. |
| | A large one passes it by 2% at full load, and its shares add up to more. An edge passes its flags by 150 MiB. | **[Open](edge-costs.md#memory)**. The manual says how much room to leave. |
| row 43 | An edge holds unmarked messages without bound. | [Fixed](bugs/edge-holds-unmarked-messages-without-bound.md): `edge.TestTheUnmarkedMessagesOfAllFeedsAreBounded`. |
| | A restart with less memory loads every kept reply of sessions. | [Fixed](bugs/restart-loads-every-reply-of-sessions.md): `kv.TestARestartWithLessMemoryLeavesASessionsRepliesOnDisk`. |
| row 44 | A node exits on a full disk, and nodes that share one fill it. | [Fixed](bugs/nodes-on-one-disk-share-one-headroom.md) for nodes that share a mount: `store.TestStoresThatShareADiskLeaveRoomForAllTheirBuffers`. |
| | The same by separate bind mounts, or if another program fills the disk once. | [Fixed](bugs/nodes-behind-bind-mounts-fill-their-disk.md): `store.TestStoresFinishTheirWritesOnADiskThatOthersHaveFilled`. No node can outlast a program that keeps writing. |
| row 45 | A rollback during `perch upgrade` stops all nodes. | **[Open](bugs/rollback-during-an-upgrade-stops-all-nodes.md)**. It showed in four of five runs with c49dba51, which refuses a log that it cannot run. The new build then started with the data each time. |
| | A filter of system calls kills a node. | [Fixed](bugs/filter-of-system-calls-kills-a-node.md): `priority.TestAFilterOfSystemCallsCostsAtMostTheBoost`. |
| | No build had ever raised the level. | Fixed in 3b53c622: `operate.TestNoNodeForksAsTheLevelIsRaisedUnderEveryChangedCommand`. |
| row 46 | The tests of `kv` once failed with no output. | Tried, did not show. One run. The cause is unknown. |
| | **Known: hangs and stalls** | |
| row 47 | A restart of the majority after a crash waits for every voter. | [Impossible](bugs/restart-with-a-voter-down-stops-all.md). A second reader agrees. |
| | So does a clean restart. | **[Open](bugs/restart-with-a-voter-down-stops-all.md)**. One design failed. Another was not built, since it adds 24 s to other restarts. |
| row 48 | An interrupted recovery leaves the cluster sealed. | **Open**. A limit: the seal must outlast the command. |
| | One slow founder holds up a recovery. | Tried, did not show, with a founder that was paused as the sealing began. The command went on without it, and ended in 11 s. One that answers but copies slowly must still be stopped by hand, as the command says. |
| | A sealed node that is cut off gives wrong advice. | Tried, did not show. It says that it hears no majority, and to run the command again. It rejoined once the cut had healed. |
| row 49 | In a dispute, all nodes refuse clients, and an emptied one can copy nobody. | [Impossible](details/guarantees.md#what-no-system-can-avoid). |
| | `perch recover` then reports failure after 30 s, although it worked. | Tried, did not show. It ended in 0.3 s, but claimed that the cluster takes writes. That is [fixed](bugs/recovery-in-a-dispute-claims-to-take-writes.md): `admin.TestARecoveryInADisputeDoesNotClaimToTakeWrites`. |
| row 50 | Starved nodes regain no lease for minutes, and blame UDP. | **[Open](bugs/starved-nodes-hold-no-lease.md)** while they are starved. They [serve within 3 s of its end](bugs/probation-outlasts-a-shared-starvation.md). |
| row 51 | Nodes lose leases, and the lead moves, with CPU to spare. | **Open, not tried**. |
| row 52 | A snapshot starts over if data compresses well, and waits quietly for room. | [Fixed](bugs/snapshot-is-misjudged.md): `node.TestASnapshotsProgressIsCountedBeforeCompression`, `admin.TestTheStatusSaysThatASnapshotDoesNotFit`. |
| | It starts over if an end restarts. | **Open, not tried**. A start removes both the image and what has arrived. |
| row 53 | Large reads wait for as long as a disk hangs. | [Fixed](bugs/hung-disk-holds-gets-of-keys-in-memory.md): `server.TestAHungDiskHoldsNoLargeReadOfMemory`. |
| | Hits wait behind misses in order, and writes behind a cold script. | **[Open](cold-reads.md#what-is-left)**. |
| row 54 | Requests had no reply for 40 s at an edge on starved nodes. | [Traced](runs/tracing-late-and-repeated-requests.md) to queueing on a shared connection. **Open**. |
| | Pipelines of large values got `UNKNOWN` with no fault. | [Tried, did not show](bugs/edge-never-stays-at-a-busy-node.md). A likely cause is fixed. |
| row 55 | A panic hangs on a full log pipe. | [Fixed](bugs/crashed-node-hangs-on-a-full-log-pipe.md): `node.TestANodeThatCrashesWithAFullPipeForItsLogExits`. |
| | A repeated `member add` waits for ever. | [Fixed](bugs/repeated-member-add-waits-for-ever.md): `admin.TestAnAddEndsWithoutTheLeadersStatusOnceItIsSaved`. |
| row 56 | A restart stalls on bad or narrow links, and needs DNS. | **Open, not tried**. |
| row 57 | Five stalls of 7 to 90 s from before 4277865, each seen once. | **Open, not tried**. |
| row 58 | A takeover on full cores takes up to 3.5 s. | **[Open](bugs/overload-breaks-promise-5.md)**. It was traced, and an attempt failed. |
| row 59 | The next leader stops too. | **[Open](bugs/takeover-with-a-second-sick-voter.md)**. |
| row 60 | A takeover is slow with loss and no UDP. | **[Open](bugs/packet-loss-breaks-promise-5.md)**. |
| row 61 | It is slow behind large values with no UDP. | **[Open](bugs/large-value-breaks-promise-5.md)**. |
| row 62 | On nearly full links, a pause costs a takeover, and that is slow. | **[Open](bugs/one-pause-stops-writes-for-minutes.md)**. The slowest case, [a flood over TCP](bugs/takeover-without-udp-stalls-on-busy-links.md), is mended. |
| row 63 | A very far node slows a takeover. | [Fixed](bugs/slow-backup-takes-over.md): `sim.TestLeaderPausesBesideAVeryFarBackup`. |
| row 64 | Two cut links slow a takeover. | **[Open](bugs/detour-through-the-paused-leader.md)**. |
| row 65 | Single takeovers of 1.35 and 1.007 s. | **Open**. Eight pauses in turn, with large values and one release, took at most 0.63 s. The cut was not tried. |
| row 66 | Silence behind a burst unseats a healthy leader. Going round a narrow link is slow. | **Open, not tried**. |
| | UDP that is limited is not left for TCP. | [Fixed](bugs/lossy-udp-is-never-left-for-tcp.md): `transport.TestPoorUDPIsLeftForTCPUntilItIsMended`. |
| row 67 | Sentinel clients take 2 to 6 s to resume writes, and up to 20 s to move reads. | **Open, not tried**. A sooner move would repeat writes. |
| row 68 | At a stop, a write of over 0.8 s gets `UNKNOWN`. | [Fixed](bugs/one-rule-for-closing-costs-some-clients.md): `server.TestAStopAnswersAPoolWhoseWritesAreSlow`. It now has 1.8 s. |
| | Shared connections get `TRYAGAIN`, redis-py's writes fail, and readers get no notice of a removal. | **[Open](bugs/one-rule-for-closing-costs-some-clients.md)**. |
| row 69 | A rolling upgrade with loss fails writes at an edge. | [Tried, did not show](bugs/edge-never-stays-at-a-busy-node.md). Those runs had no distance. A likely cause is fixed. |
| row 70 | Edges take the tick of a node that a recovery left behind. | [Fixed](bugs/edge-takes-the-tick-of-a-node-left-behind.md): `client.TestANodeThatARecoveryLeftBehindGivesNoTick`. |
| | A `ONCE` behind an edge's first `AUTH` is too old. | **[Open](bugs/token-behind-an-edges-first-login-is-too-old.md)**. It showed in a cluster that was 170 s old, and the write had no effect. Before a login the edge knows no tick, so it cannot tell how old the write is. |
| row 71 | Very long pipelines are answered late, and mass expiry is late. | **[Open](bugs/late-answers.md)** for pipelines. Mass expiry is on time. |
| | Commands see those overdue keys. | [Fixed](bugs/expired-key-is-read.md): `sim.TestNoReadSeesAKeyAfterItsTime`. |
| row 72 | Lopsided links put the blame on good clocks. | **[Open](bugs/lopsided-links-pass-for-bad-clocks.md)**. |
| | A clock stays blamed until a restart. | **Open, not tried**. |
| row 73 | A forbidden write stays in doubt for 18.5 s at an edge. | [Fixed](bugs/long-outage-closes-an-edge-connection.md): `relay.TestAForbiddenWriteInDoubtIsForfeited`. |
| | Scans fail with their node if a write is behind them. Quiet reads took 597 ms in a cut. | **[Open](bugs/scan-between-writes-fails-with-its-node.md)**. In three pauses, 6 of 2,174 scans and reads of the log between writes got `NOLEASE`. Another node might show them the later write, and to hold that would cost it a round trip. The quiet reads were not tried. |
| row 74 | A pipelined script fails for a wrong estimate. | [Fixed](bugs/pipelined-script-fails-on-an-idle-cluster.md): `sim.TestAWrongEstimateOnlyDelaysAPipeline`. |
| row 75 | A start takes over 10 s. A flood of 2,000 connections takes over 20 s to clear. | **Open, not tried**. |
| | **Known: security** | |
| row 76 | A restore takes a forged backup. | [Fixed](bugs/restore-takes-a-forged-backup.md): `operate.TestAKeyFileWithTheAuthorityRefusesAForgedBackup`. That needs `ca.crt` in the key file. |
| | The same without it. Whoever writes there can also delete. | [Fixed](bugs/restore-takes-a-forged-backup.md): `operate.TestAnyKeyFileRefusesAForgedBackup`. Only the location can prevent a deletion. |
| row 77 | A node that is behind, old or empty trusts a removed key. | **[Open](bugs/node-that-is-behind-trusts-a-removed-key.md)**. |
| | Commands send a removed node their password. | [Fixed](bugs/status-sends-password-to-a-removed-node.md): `node.TestARemovedNodeGetsNoOperatorsPassword`. |
| | The same if no other node answers. | **[Open](bugs/lone-removed-node-gets-the-password.md)**. |
| | A backup keeps only 3 KiB of removed names. | [Fixed](bugs/restore-forgets-removed-names.md): `store.TestARestoreKeepsEveryRemovedName`. |
| | A recovery on old disks undoes a removal. | **[Open](security-limits.md)**. |
| row 78 | A peer outlasts its dropped authority. | [Fixed](bugs/dropped-authority-keeps-its-peer.md): `node.TestAReloadShutsOutThePeersOfADroppedAuthority`. |
| | Any member's key can do everything. | **[Open](security-limits.md)**. |
| row 79 | A restore that gets SIGHUP leaves plain data. | [Fixed](bugs/hung-up-restore-leaves-plain-data.md): `node.TestNoEndOfARestoreLeavesPlainData`. |
| row 80 | A restart keeps flushed keys in the files. | [Fixed](bugs/restart-keeps-flushed-keys-in-backups.md): `store.TestClearedKeysLeaveTheFilesAfterARestart`. |
| | Folders and backup files are plain, and may hold old values. | **[Open](security-limits.md)**. |
| row 81 | One user fills the disks for all. | **[Open](security-limits.md)**. |
| row 82 | Patterns on many connections, or subscribers that are long stuck, hold up others. | [Fixed](bugs/patterns-on-many-connections-hold-up-others.md): `notify.TestPatternsOnManyConnectionsAreBoundedToo`, `notify.TestNobodyWaitsForASubscriberThatStoppedReadingLongAgo`. |
| | So do cold writes, wrong estimates, and subscribers that have only just stuck. | **[Open](security-limits.md)**. |
| row 83 | One user's floods take a starved node's lease. | **[Open](bugs/many-keys-take-leases.md)**. |
| row 84 | A flood of hellos closes callers. | **[Open](bugs/hellos-evict-a-caller.md)**. |
| | Guesses hold up a first login. | [Fixed](bugs/guesses-hold-up-a-first-login.md): `access.TestADrawnPasswordWaitsForNoGuess`. |
| | The same for a chosen or older password. | **[Open](security-limits.md)**. |
| row 85 | `NUMPAT` counts other users' patterns. | [Fixed](bugs/patterns-on-many-connections-hold-up-others.md): `notify.TestNumpatCountsNoPatternOverAnotherUsersChannels`. |
| | Scripts by SHA, shared prefixes, keys in the status, and an edge's view of logins. | **[Open](security-limits.md)**. |
| row 86 | A crafted import passes for unchanged. | [Fixed](bugs/crafted-import-passes-for-unchanged.md): `bulk.TestACraftedInputDoesNotPassForTheOneThatWasLoaded`. |
| | The sealing of datagrams has had no review, and without TLS its secrets are public. | **[Open](security-limits.md)**. |
| | **Known: other promises** | |
| row 87 | The last outside check failed two runs, and the seeds and the proof load fell short. | **Open, not tried**. None of the three was repeated. Row 40 is one of those failures. |
| row 88 | Regional writes are slow from 20 nodes on, or if the region ends the key. | **Open, not tried**. |
| row 89 | Notices make some reads slower. | **Open, not tried**. |
| row 90 | rueidislock waits for ever after a refusal. | [Fixed](bugs/flaky-tests.md#a-refused-lock-waited-for-ever): `edge.TestATrackedCommandThatFailsHasItsKeysInvalidated`. |
| | Its default of 20 ms, BullMQ, RQ, Bull's own prefixes, and `CLIENT LIST` at an edge. | **[Open](bugs/some-libraries-need-commands-that-are-left-out.md)**. `CLIENT LIST` and an undeclared key under another prefix are refused, with errors that say so. They would be new features. The libraries were not run. |
| row 91 | Caches lose all keys, a replaced collection keeps its space, and old timelines stay. | **Open, not tried**. |
| row 92 | A stream that fills a small or shared disk brings `OOM`. | **[Open](runs/the-untried-clauses.md)**. It showed: 3 of 500 writes failed, before the stream gave way. |
| row 93 | A `WATCH` that Redis would refuse too spoils the next caller's `EXEC`. | [Fixed](bugs/failed-watch-spoils-another-callers-exec.md): `compat.TestARefusalLeavesNothingForTheConnectionsNextCaller`. |
| | So does one that gets `NOLEASE`, or meets a limit. | [Impossible](bugs/failed-watch-spoils-another-callers-exec.md). A node cannot tell the callers apart. |
| | A watched read of 60,000 keys gets `NOLEASE`. | [Fixed](bugs/large-watched-read-always-gets-nolease.md): `server.TestALargeWatchedReadIsAnswered`. |
| row 94 | Large hashes and sets are not in byte order. | **[Open](bugs/large-sets-are-not-in-byte-order.md)**. It showed with 20,000 members. Redis promises no order either, and it was left. |
| row 95 | systemd, the image, the chart, Amazon's S3, NFS, arm64 and a real network were never run. | **Open, not tried**. |
| | Nor was a shared location. | [Tried, did not show](runs/the-untried-clauses.md). |
| | **Known: weakened tests** | |
| row 96 | No real run holds the guard for caches when a node loses a range. | Fixed in 0931cfcd: `compat.TestACacheLosesAKeyWithItsNodesRange`. It failed 4 of 4 without the guard. |
| | A fault in withheld receipts showed only with no distance. | **Open, not tried**. |
| row 97 | No real run lost power. | Fixed in 6ad79fa7: `powercut.TestThreeVotersKeepTheirWritesThroughPowerCuts`. |
| | Recovery with TLS or seven voters, and caches with TLS or changes of members. | Tried, did not show. Checked runs had each. Row 10 has the one loss. |
| | Backups under a flood. | [Fixed](bugs/heavy-writes-stop-the-backup-of-the-log.md): `sim.TestAFloodDoesNotKeepABackupsBarrierOut`. On full cores they still lag by 12 s. |
| | Recovery with distance. | [Tried, did not show](runs/testing-changed-tests-4.md#checked). Three recoveries on `wide` lost nothing. |
| | Subscribers through a snapshot. | **Open**. Only the simulator has it. [Five real runs](runs/testing-changed-tests-4.md#checked) missed no message, but reached no snapshot. |
| row 98 | `expiry/lets_a_lock_pass` is held only by a unit test. | [Fixed](bugs/steady-writes-outrun-expiry.md): `sim.TestWritersThatOutrunExpiryAreSlowed`. |
| | So are about a dozen other guards, or not by their symptom. | **[Open](runs/testing-changed-tests-4.md#still-weaker)**. Twelve guards that were missed only together with others now have unit tests of their own. |
| row 99 | No test bounds a command's waits for the disk. | [Fixed](runs/testing-changed-tests-2.md): `sim.TestDeletingManyKeysOnDiskTakesNoLease`. The bound is 1.5 s, not the former 50 ms. |
| | One test fails without parcels, for no known reason. | [Tried, and explained](runs/testing-changed-tests-4.md#checked). Its node refuses writes after a stall of 1.5 s, as it should. |
| row 100 | Tests of stops lost the stall of 5 s and the follower of 6.5 s, and fell back to a stop. | [Fixed](bugs/one-rule-for-closing-costs-some-clients.md): `server.TestNoStopCutsAPipelineThatStallsForLong`, `sentinel.TestAHandBackRunsNoWriteOfAnUnnamedFollowerThatStallsOrIsSlow`. |
| | A blocked read in a handover had 4.9 s, not 2. | [Fixed](bugs/one-rule-for-closing-costs-some-clients.md): `server.TestAHandoverAnswersABlockedReadBehindAWrite`. The news of the handover still has 4 s. |
| row 101 | The test of `--time` was loosened. | [Fixed](bugs/restore-to-a-time-drops-earlier-writes.md): `node.TestScheduledBackupsRestoreToAnyPoint`. |
| | A failed backup had 60 rounds, not 32. | [Fixed](bugs/two-voters-pass-a-failing-full-backup-back-and-forth.md): `keeper.TestAFailedFullBackupIsReportedUntilOneSucceeds`. |
| | The keeper does not run in the simulator. | **Open, not tried**. |
| row 102 | The search for old sides never ages a lineage. | [Fixed](bugs/second-rollback-stops-the-true-cluster.md): `sim.TestAgedSideSeeds`. |
| | Tests demand no write once a founder has committed. | As row 1. |
| | Two tests need an operator, and six withhold signatures. | **Open** for the operator. Each scenario that withholds proofs [also runs with them](runs/testing-changed-tests-4.md). |
| row 103 | Caches may delay a write by 35 ms in a test, if the leader moves. | [Fixed](runs/testing-changed-tests-2.md): `sim.TestR25CachesDelayNoWrite`. |
| | A cached `MGET` gets the larger excuse of two parents. | Fixed in 12ea2907: `sim.TestEachKeyOfACachedReadHasOnlyItsOwnParentsExcuse`. |
| | The simulator excuses stale reads under unnoticed clocks, and the models lack caches and notices. | **Open**. The judge of listeners now has that excuse too. |
| | The relay has no transactions in the simulator. | Fixed in b40fa1c9: `sim.TestSeedsWithAllKindsOfCommandAtAnEdge`. |
| row 104 | Two changed runs and four adapted demonstrations had no second reader. | **Open**. The runs' scripts were not found, and the copies were not read. |
| row 105 | Tests of stock clients fail when starved. Abuse, and promise 5 on real processes, are judged only under flags. | **[Open](bugs/flaky-tests.md)**. |
| | **Leads: the protocol** | |
| lead 1 | A former leader's writes fail for 9 s after its narrow links heal. | **[Open](bugs/former-leader-is-throttled-after-its-links-heal.md)**. They failed for 4.4 s in one run. A busy link to the leader is seldom sounded. |
| lead 2 | A takeover took 1.56 s after mild loss under large values. | Tried, did not show since [a fix](bugs/brief-loss-throttles-the-next-leader.md): 0.53 s in one run, with values of 10 kB. |
| lead 3 | Beside a throttled link, two healthy voters pass the lead back and forth. | **Open, not tried**. |
| lead 4 | Notices alone may let loss throttle a link between followers. | [Fixed](bugs/brief-loss-throttles-the-next-leader.md): `datagram.TestAFaultThatHasEndedDoesNotThrottleANewLeader`. That holds for any traffic. Notices themselves were not run. |
| lead 5 | Waiting large writes make a node refuse small forwarded reads. | [Fixed](bugs/waiting-writes-refuse-forwarded-reads.md): `sim.TestWaitingWritesLeaveRoomForForwardedReads`. |
| lead 6 | A connection's forwarded reads go one at a time. | [Fixed](bugs/edge-pipeline-of-far-reads-repeats-a-write.md): `sim.TestAPipelineOfFarReadsTravelsTogether`. |
| lead 7 | A snapshot crawls on a lossy link. | [Fixed](bugs/snapshot-crawls-on-a-lossy-link.md): `datagram.TestASnapshotUsesAWideLinkThatLosesPackets`. |
| lead 8 | Never run: a time daemon, a sole voter with readers, TLS, and old tokens. | [Tried, did not show](runs/testing-c38c3840.md). The daemon was a mock. |
| | Never run: 20 nodes. | **Open**. Both tries were starved of CPU. |
| | **Leads: stalls** | |
| lead 9 | Mending a one-way cut stalls all writes for 1 s. | **Open**. It did not show in three cuts. |
| lead 10 | A woken leader stays behind for 15 s on a throttled link. | Tried, did not show since [a fix](bugs/brief-loss-throttles-the-next-leader.md): three pauses, 6 s apart, took up to 0.61 s. |
| lead 11 | A standby with 12% loss stalls writes again after a takeover. | Tried, did not show since [a fix](bugs/snapshot-crawls-on-a-lossy-link.md): two pauses took up to 0.59 s, with no later stall. |
| | So does one with reordered packets. | Tried, did not show: two pauses took up to 0.64 s, with no later stall. |
| lead 12 | A standby behind a black hole for large packets cost 1.13 s. | **Open**. Three pauses took at most 0.72 s. |
| lead 13 | A lost parcel holds its write for 2.5 s. | [Fixed](bugs/brief-pause-holds-a-large-write-for-2s.md): `sim.TestALargeWriteDoesNotWaitForAParcelThatIsLost`. |
| lead 14 | A burst keeps a deaf leader. | [Fixed](bugs/large-write-keeps-a-deaf-leader.md): `sim.TestALeaderThatTurnsDeafBehindABurstIsReplaced`. |
| lead 15 | A link remembers 65 kB/s after a deaf leader. | **Open, not tried**. A link that stands by now [forgets a false capacity](bugs/brief-loss-throttles-the-next-leader.md). |
| lead 16 | Dead neighbours may fill the one UDP socket. | **Open, not tried**. |
| lead 17 | Never run: rows 50, 51, 58, 62 and 66, and stalls with large datagrams, readers, notices or TLS. | **Open, not tried**. Row 50 showed. |
| | **Leads: storage** | |
| lead 18 | `EVAL_RO` and logged reads are saved on exhausted disks. | [Fixed](bugs/kept-reads-fill-every-disk.md): `kv.TestWhateverIsSavedNeedsRoom`, `sim.TestReadsThroughTheLogArePacedOnFullDisks`. |
| lead 19 | Freeing a large collection ignores the disks' room. | [Tried, did not show](runs/ten-minutes-on-full-disks.md). It still asks for none, but ended no node. |
| lead 20 | After `DBSIZE`, long changed keys may pass `--memory`. | [Fixed](bugs/counts-keep-long-keys.md): `store.TestCountsKeepLittleMemoryHoweverLongTheKeys`. |
| lead 21 | An I/O error at a start ends in a panic, not a message. | [Fixed](bugs/failed-listing-panics-at-a-start.md): `store.TestAFailureToListOrRenameStopsTheNodeBeforePebbleHearsOfIt`. |
| lead 22 | The scrub begins again at each start, so it may never reach the last files. | [Fixed](bugs/scrub-starts-over.md): `store.TestShortRunsScrubEveryFileInTurn`. |
| lead 23 | After a start, the stream may pass `log_max_size`. | [Fixed](bugs/stream-passes-its-limit-after-a-start.md): `kv.TestAStreamWhoseLastEntriesAreLargeIsCutFinelyAfterARestart`. |
| lead 24 | Two voters with one damaged disk cannot restart. | **[Open](runs/the-untried-clauses.md)**. It showed. No answer was wrong. |
| | **Leads: power loss and damage** | |
| lead 25 | One sorted file in another's place gives wrong values. | [Fixed](bugs/misplaced-block-gives-wrong-values.md): `store.TestACatalogReadsNoBlockOfAnotherFile`. |
| lead 26 | The scrub skips the manifest. | [Fixed](bugs/scrub-skips-the-manifest.md): `store.TestARunningNodeFindsADamagedManifest`. |
| lead 27 | After a power cut, a repeated `member add` advises `perch init`. | [Fixed](bugs/empty-node-brings-advice-to-init.md): `admin.TestNoCommandAdvisesInitWhileANodeIsSilent`. |
| lead 28 | Three voters with one damaged disk do not restart. | **[Open](bugs/damaged-disk-holds-up-a-restart.md)**. A fix forked the log, and was undone. |
| lead 29 | Never run: power cuts with readers, scripts, TTLs, tokens and distance. | [Tried, did not show](runs/testing-the-fixes-to-c38c3840.md#the-record). |
| | Power cuts with TLS or scheduled backups. Damage to a snapshot's state. | [Tried, did not show](runs/the-untried-clauses.md). |
| | Damage to `FINDINGS`. | [Fixed](runs/the-untried-clauses.md), for a file that is lost: `store.TestFindingsThatAreLostOrDamagedAreNotTakenForNone`. |
| | **Leads: a node's server** | |
| lead 30 | A pipeline of large pops at an edge loses elements. | [Fixed](bugs/one-crash-loses-large-popped-elements.md): `kv.TestASessionKeepsWhatItHasTakenUntilItsFloorPasses`, `compat.TestNoPopOfALongPipelineLosesItsElement`. |
| lead 31 | On a busy collection, a watched `EXEC` gets a needless null, and a read between writes `NOLEASE`. | Tried, did not show at level 2. 60 watched `EXEC`s and 60 reads between writes all succeeded, at a node and an edge 150 ms from the others, while their range grew and shrank by 2,000 members. |
| lead 32 | A command behind a script or `LMOVE` fails because its values grew. | [Fixed](bugs/pipelined-script-fails-on-an-idle-cluster.md): `kv.TestACommandMayPassAWrongEstimate`. That covers any wrong estimate. |
| lead 33 | A transaction that outgrew its estimate is resent without its watch. | Tried, did not show. 40 trials, at c38c3840. |
| lead 34 | The recipe for following a prefix repeats an `INCR` that its scan saw. | Fixed in [the manual](../docs/log.md#keep-a-copy-of-a-prefix), with no test. It showed in one run. The recipe now reads each entry's keys again, and replays nothing. |
| lead 35 | An empty `BLPOP k 0` is in the log, and would block a consumer that replays it. | Fixed in [the manual](../docs/log.md), with no test. The entry stays, with a null `result`, and a consumer is told to skip it. |
| lead 36 | After a refused `ONCE token MULTI`, the steps run singly. | [Fixed](bugs/refused-multi-runs-its-steps-unwatched.md): `compat.TestARefusalLeavesNothingForTheConnectionsNextCaller`. |
| lead 37 | A pointer to other leads. | See leads 40, 45, 48 and 50 to 54. |
| | **Leads: commands** | |
| lead 38 | `SMOVE` across the upgrade from 4277865 leaves no majority in agreement. | [Fixed](bugs/smove-forks-nodes-at-the-upgrade.md): `kv.TestEntriesOfAnEarlierReleaseChangeKeysInItsOrder`. |
| lead 39 | A held read hangs the loop on a hung disk. | [Fixed](bugs/hung-disk-holds-gets-of-keys-in-memory.md): `server.TestAHeldReadKeepsTheLoopFromTheDisk`. |
| lead 40 | A script or transaction deletes a collection that was too large to read. | [Fixed](bugs/drain-transaction-deletes-what-it-could-not-read.md): `kv.TestALimitUndoesTheTransactionOrScriptAroundIt`. The test has a list. All types share the check. |
| lead 41 | kombu spins on a `WATCH` in a live worker. | [Fixed](bugs/celery-worker-hangs-restoring-tasks.md): `sim.TestATransactionOnABusyKeySucceedsInTheEnd`. No live worker was run. |
| lead 42 | On a hung disk, a `GET` waited 1.45 s beside `APPEND`s to cold keys. | **[Open](bugs/hung-disk-holds-gets-of-keys-in-memory.md)**. Not traced. A cold write still holds up later ones. |
| lead 43 | The README's tests take gigabytes. | [Mended](bugs/readme-tests-take-16-gb-of-memory.md), with no test. The simulator's peak fell from 16 GiB to 3. |
| | **Leads: bounds and rights** | |
| lead 44 | Large scripts in turn each write their source again. | [Fixed](bugs/evalsha-in-multi-exhausts-every-nodes-memory.md): `kv.TestUsingScriptsInTurnKeepsLittleMemory`. |
| lead 45 | Two stuck subscribers close all others. | Tried, did not show. With 2 and with 8, on channels of 40 MB/s in all, a node of 512 MiB closed only those. [The case of one](bugs/stuck-subscriber-closes-all-subscribers.md) is fixed. |
| lead 46 | A user who loses a prefix reads on. | [Fixed](bugs/removed-user-reads-on-by-reading-slowly.md): `server.TestNothingThatWaitsOutlivesItsRight`. |
| lead 47 | A reused token shifts replies at an edge. | [Fixed](bugs/reused-token-shifts-later-replies.md): `server.TestATransactionNeverGetsTheWrongNumberOfReplies`. The test is at a node, whose error the edge passes on. |
| lead 48 | Idle connections pin the replies of held or forwarded reads. | [Fixed](bugs/node-keeps-each-connections-last-write.md): `server.TestAnIdleConnectionKeepsNothingOfItsCommands`. |
| lead 49 | One `ZADD` beside long members pins gigabytes. | [Fixed](bugs/one-zadd-exhausts-every-nodes-memory.md): `kv.TestSplittingBesideAHugeMemberTakesLittleMemoryAtAnyLevel`. |
| | **Leads: the edge and the Go client** | |
| lead 50 | The Go client's `XREAD` from `$` skips entries. | [Fixed](bugs/go-client-xread-dollar-skips-entries.md): `client.TestABlockingReadThatMovesKeepsItsStart`. |
| lead 51 | A write behind a blocked `XREAD` gets `UNKNOWN` at a healthy edge. | Tried, did not show. Three tries, with a block of 4 s. |
| lead 52 | Each rejected command between writes costs a round trip at a node. | [Fixed](bugs/ping-between-writes-fails-a-pipeline.md): `server.TestWritesDoNotWaitForACommandThatChangesNothing`. |
| | The same at an edge. | **[Open](bugs/forbidden-commands-slow-an-edges-pipeline.md)**. 200 writes took 2.8 s with a forbidden one behind each, and 0.02 s with `PING`. The edge must open a new line each time, since a node with other rights might run the forbidden write later, out of order. |
| lead 53 | A pop's `Handler` gets no raw reply. | [Fixed](bugs/go-client-drops-own-token-on-blocking-pop.md): `client.TestAPopsHandlerGetsTheRawReply`. |
| lead 54 | `QUIT`, `RESET` or `MULTI` under `ONCE` reaches a shared connection. | [Fixed](bugs/edge-client-changes-shared-login.md): `compat.TestNoClientOfAnEdgeChangesAnothersConnection`. |
| | **Leads: caches and sessions** | |
| lead 55 | Clients that keep vanishing fill the memory for replies, and writes get `OOM`. | [Fixed](bugs/vanishing-clients-fill-the-memory-for-replies.md): `edge.TestAClientThatVanishesAbandonsNoSession`. |
| lead 56 | An edge's list of numbers grows while a stalled client holds the floor. | [Fixed](bugs/stalled-edge-client-stops-all-writes.md): `edge.TestAClientThatDoesNotReadHoldsNoFloorDown`. |
| lead 57 | A held floor makes a repeated pop lose its element. | [Fixed](bugs/one-crash-loses-large-popped-elements.md): `kv.TestAWriteWhoseReplyCannotBeKeptTakesNothing`. |
| lead 58 | Each set of a user's prefixes leaves an account that every write walks. | **Open**, by reading. Only an operator's change of rights adds one, and it costs a write two comparisons once it is idle. It was not run. |
| | **Leads: from a checked record** | |
| lead 59 | A shared connection at an edge had no reply for 12 s after faults. | [Fixed](bugs/edge-waits-for-ever-on-a-stalled-line.md): `relay.TestNoConnectionStaysWedged`. That is the suspected cause. The run was not traced. |
| lead 60 | A pipeline's forwarded reads run one after another at a node. | As lead 6. |
| | So do its `SCAN`, `DBSIZE` and `XLEN`. | **[Open](bugs/pipelined-scans-run-one-after-another.md)**. Ten took 1.6 s, at a node and at an edge 150 ms from the others. Each needs a barrier of its own, or a later one could show less than an earlier one. |
| lead 61 | The guard for caches has no real evidence. | As row 96. |
| lead 62 | Never run: a pause of three minutes, and no clock bound. | [Fixed](bugs/long-outage-closes-an-edge-connection.md): `relay.TestAConnectionOutlastsALongOutage`. That hang-up was all that they showed. |
| | A tiny cache, and local clients in five regions. | [Tried, did not show](runs/the-untried-clauses.md). |
| | **Leads: around the known list** | |
| lead 63 | A pipeline that takes over 2 s to read repeats when an edge stops. | [Fixed](bugs/stopping-edge-cuts-a-long-pipeline.md) up to 9.5 s: `edge.TestAStopDoesNotCutAPipelineThatIsStillArriving`. |
| | The same beyond that, for a library that Perch does not know. | **[Open](bugs/stopping-edge-cuts-a-long-pipeline.md)**. |
| lead 64 | A stop's wait and slow reads together pass the client's time-out. | [Fixed](bugs/stop-and-pause-repeat-writes.md): `server.TestNoWriteStartsInAPartingIfItsClientMayResend`. That is for clients that are known to resend. |
| lead 65 | `REPLYLOST` loses the results of `LPOP`, `GETDEL`, `SPOP` and scripts. | [Fixed](bugs/one-crash-loses-large-popped-elements.md): `kv.TestAWriteWhoseReplyCannotBeKeptTakesNothing`. |
| lead 66 | `LOGID` reads an old status. | As row 37. |
| lead 67 | Order across `AUTH`. | As row 37. |
| lead 68 | A removed node copies from one that is cut off, or on an old disk. | **[Open](bugs/node-that-is-behind-trusts-a-removed-key.md)**. The simulator shows it. |
| lead 69 | A rolling upgrade under heavier load fails writes. | As row 69. |
| | **Leads: the operator's tools** | |
| lead 70 | `member add` waits for ever after a recovery of five voters. | [Fixed](bugs/member-add-waits-for-a-dead-voter.md): `admin.TestAnAddWaitsLongForItsNodeButNotForAnAbsentVoter`. |
| lead 71 | A repeated removal never succeeds. | [Fixed](bugs/repeated-removal-never-succeeds.md): `sim.TestARemovalIsOnDiskWhenARepeatFindsNoMember`. |
| | Nor does a repeated `init` or `restore`. | **[Open](bugs/repeated-removal-never-succeeds.md)**, on purpose. It now says that an earlier run has finished. |
| lead 72 | Correcting a peer's address in the files does not help. | [Fixed](bugs/corrected-address-hangs-member-add.md): `transport.TestAnAddressThatNeverAnsweredIsCorrectedByTheFile`. |
| lead 73 | Scheduled full backups may miss acknowledged writes. | [Fixed](bugs/backup-misses-acknowledged-writes.md): `sim.TestABackupsBarrierCoversEveryAcknowledgedWrite`. |
| lead 74 | A removed user's download of a backup goes on. | [Fixed](bugs/removed-admin-finishes-a-backup.md): `admin.TestAReloadEndsTheRequestsThatItForbids`. |
| lead 75 | Edges and Go clients send a removed node their passwords. | [Fixed](bugs/status-sends-password-to-a-removed-node.md): `node.TestARemovedNodeGetsNoClientsPassword`. Row 77 has what stays open. |
| lead 76 | An early SIGHUP ends a node. | [Fixed](bugs/early-sighup-ends-a-node.md): `perch.TestAHangUpBeforeMainReloadsAServerAndEndsAnyOtherCommand`. It still does while Go's runtime starts. |
| lead 77 | A backup from folders cannot use a log beside a damaged state. | [Fixed](bugs/backup-of-folders-cannot-use-a-log-beside-a-damaged-state.md): `node.TestABackupFromFoldersUsesTheLogBesideADamagedState`. |
| | **Leads: backups and imports** | |
| lead 78 | `--time` keeps a later write that has no date. | [Fixed](bugs/restore-to-a-time-keeps-an-undated-flushall.md): `kv.TestAWriteWithNoDateNeverPassesATimeLimitUnnoticed`. |
| lead 79 | The keeper's fast clock dates segments late. | [Fixed](bugs/restore-to-a-time-keeps-later-writes.md): `node.TestTheKeeperGoesByTheVotersClocks`. |
| lead 80 | Full backups fail under heavy writes. | [Fixed](bugs/heavy-writes-stop-the-backup-of-the-log.md): `sim.TestAFloodDoesNotKeepABackupsBarrierOut`. |
| lead 81 | A source that restarts leaves a large collection partly copied. | [Fixed](bugs/import-skips-keys-when-source-restarts.md): `compat.TestAnImportGivesNoCursorToAnotherProcess`. |
| lead 82 | A late first import changes a collection after the second. | [Fixed](bugs/redis-import-rerun-is-undone-by-first-run.md): `compat.TestAnEarlierImportCannotUndoALaterOne`. |
| lead 83 | A node without the mount keeps backups of its own. | [Fixed](bugs/unmounted-node-keeps-backups-of-its-own.md): `keeper.TestANodeWithoutTheVolumeWritesNothingAndSaysSo`. |
| lead 84 | A backup from an emptied voter's folder lacks a write. | As row 11. |
| lead 85 | So does one with `--salvage` or `--skip-log`. | As row 11. |
| lead 86 | The scheduled full backup fails under heavy writes. | As lead 80. |
| lead 87 | A restore ends short without the last segments and the heartbeat. | As row 8. |
| lead 88 | A node without the mount trims log that the location lacks. | As lead 83. |
| lead 89 | Pruning deletes segments that a long restore needs. | [Fixed](bugs/pruning-deletes-what-a-restore-needs.md): `rebuild.TestPruningSparesWhatARestoreIsReading`. That is for a restore that may write to the location. |
| lead 90 | `math.random` clamps its bounds to 2³¹. | [Fixed](bugs/math-random-clamps-its-bounds.md), from level 2: `script.TestARandomNumberIsWithinItsBoundsOrRefused`. |

## Two arguments that were checked

The lost watches of rows 28 and 32 were said to be beyond any server. A second reader, who had written neither argument, found that each showed only that a fix has a cost, and named such fixes.
Those that need no change to clients were then built, and each refused ordinary transactions too. Both pages now argue that any complete fix must. The new arguments have had no second reader, so both bugs count as open.

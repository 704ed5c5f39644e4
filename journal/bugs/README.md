# Bugs

Each page is one bug: how it showed, its cause, the fix, the test and the attempts that failed. Its third line gives its status.
A title states the bug as it was found. For the open ones, [the known issues](../../README.md#known-issues) say what is left.

## Open

- [Voters on old disks overrule a reader that was added later](reader-added-after-the-copies-is-overruled.md)
- [A pipeline that is cut applies its writes twice](cut-pipeline-applies-twice.md)
- [An import loads a header that looks like its rows, and columns that are swapped](import-loads-a-header-like-its-rows.md)
- [With shares, a write spreads one keeper's altered value to every node](an-altered-input-spreads.md)
- [A backlog crowds out TCP on far links with short queues](a-backlog-crowds-out-tcp-on-far-links.md)
- [Three voters with one damaged disk do not restart by themselves](damaged-disk-holds-up-a-restart.md)
- [With other links cut, a pause of the leader stops writes for over a second](detour-through-the-paused-leader.md)
- [Each forbidden command in a pipeline of writes costs a round trip at an edge](forbidden-commands-slow-an-edges-pipeline.md)
- [A huge collection that is renamed into a prefix has no members in the feed](a-huge-rename-has-no-members-in-the-feed.md)
- [Large hashes and sets do not come in byte order](large-sets-are-not-in-byte-order.md)
- [One large value holds up its node's writes for over a second](large-value-breaks-promise-5.md)
- [Clocks that all start hours ahead end keys early](clocks-that-start-hours-ahead-end-keys.md)
- [The upgrade of a quiet cluster holds the time](upgrade-of-a-quiet-cluster-holds-the-time.md)
- [Lopsided links hide a small error of a clock](lopsided-links-hide-a-small-clock-error.md)
- [A key that full disks have hidden returns](hidden-key-returns.md)
- [Some answers come late](late-answers.md)
- [Writes of many keys take leases from nodes that are short of processors](many-keys-take-leases.md)
- [A new pop at an edge passes those that wait elsewhere](new-pop-passes-waiters-elsewhere.md)
- [A slow disk keeps a bare majority changing leaders](slow-disk-keeps-a-bare-majority-changing-leaders.md)
- [Some libraries need commands that are left out](some-libraries-need-commands-that-are-left-out.md)
- [On narrow links, one pause stopped all writes for minutes](one-pause-stops-writes-for-minutes.md)
- [One rule for closing connections costs some clients what the farewell gave them](one-rule-for-closing-costs-some-clients.md)
- [On starved cores, a takeover takes over a second](overload-breaks-promise-5.md)
- [A new load is held back for 10 s after a brief delay](new-load-is-held-after-a-brief-delay.md)
- [On links that lose packets, a takeover can take over a second](packet-loss-breaks-promise-5.md)
- [Nodes hold no lease while they are starved of CPU](starved-nodes-hold-no-lease.md)
- [With a second sick voter, writes take over a second to resume](takeover-with-a-second-sick-voter.md)
- [A new `ONCE` write behind a long blocking pop gets `UNKNOWN too old`](token-behind-a-blocked-pop-is-too-old.md)
- [An edited heartbeat keeps a healthy cluster down](edited-heartbeat-keeps-a-cluster-down.md)
- [A removed node copies the log from a voter that was just cut off](removed-node-copies-from-a-voter-just-cut-off.md)
- [One user takes all of an edge's connections](one-user-fills-an-edge.md)
- [One user takes every place for exports](one-user-takes-every-export.md)
- [The horizon stays long while a voter is down](horizon-stays-long-while-a-voter-is-down.md)
- [Writes wait for a drained slow voter for another 30 s](drained-slow-voter-holds-writes-for-30s.md)
- [A slow reader without a lease slows all announced writes](leaseless-slow-reader-slows-announced-writes.md)
- [Writes resume after over 1 s at a node that distrusts its clock](node-without-a-clock-bound-breaks-promise-5.md)
- [One follower's `XREAD` triples its node's memory](follower-exhausts-its-nodes-memory.md)
- [While keepers are down, reads use up the voters' disks](reads-fill-the-disks-while-keepers-are-down.md)
- [A node that returns after a bulk load takes three times its memory](returning-node-holds-a-bulk-load-in-memory.md)
- [Readers that return together take a voter past its memory](returning-readers-fill-a-voters-memory.md)

## Assumptions

No system can avoid these. Each has a test of its bound.

- [Wrong clocks end keys early](wrong-clocks-end-keys-early.md)
- [A stopping edge cuts a pipeline that is still being sent](stopping-edge-cuts-a-long-pipeline.md)
- [A connection that is closed loses the replies that its client has not read](closed-connection-loses-its-last-replies.md)
- [An old disk with an old cluster file serves alone](old-disk-with-an-old-file-serves-alone.md)
- [An old disk and a removed voter pass for a majority](removed-voter-and-old-disk-pass-for-a-majority.md)
- [An old side that can check no signature may serve on after it meets the cluster](old-side-without-evidence-serves-on.md)
- [A value that was altered on disk with its checksums is served](altered-value-is-served.md)
- [A pause that the host hides from the clock outlasts a lease](hidden-pause-outlasts-a-lease.md)
- [A rollback during `perch upgrade` stops all nodes](rollback-during-an-upgrade-stops-all-nodes.md)
- [A long outage of the backups' location leaves a gap](long-outage-of-the-backups-leaves-a-gap.md)
- [A flood of TLS hellos can evict a caller at the same address](hellos-evict-a-caller.md)
- [A node that has not seen a removal still trusts the removed key](node-that-is-behind-trusts-a-removed-key.md)
- [Lopsided links pass for a bad clock](lopsided-links-pass-for-bad-clocks.md)

## Recovery, old disks and forks

- [An edge trusted an old disk once that had taken enough other writes](edge-trusts-an-old-side-that-has-caught-up.md)
- [A reload moved an edge to a new, empty cluster](reload-moves-an-edge-to-another-cluster.md)
- [Both sides of a fork served, although each had noticed it](both-sides-of-a-fork-serve-for-ever.md)
- [A copy from before the upgrade served old data in view of the cluster](copy-from-before-the-upgrade-serves-in-view-of-the-cluster.md)
- [`perch recover` cannot warn of a replaced voter whose folder is an earlier release's](earlier-folder-hides-a-replacement.md)
- [Recoveries that failed could fork the log, or lose a later write](failed-recoveries-fork-the-log.md)
- [A recovery on an old disk could lose a write even if it failed](failed-recovery-on-an-old-disk.md)
- [Beside an old side on an earlier release, only the true cluster stopped](fork-with-an-earlier-release-stops-only-the-true-cluster.md)
- [A node whose log had forked was taken back, and answered from it for good](forked-node-serves-for-ever.md)
- [A recovery of former voters made the running majority set its data aside](former-voters-replace-a-running-majority.md)
- [A rollback of the voters' disks loses a write that a reader still has](rollback-of-the-voters-loses-a-readers-write.md)
- [A killed recovery lets a mere proposal displace an acknowledged write](killed-recovery-ranks-a-proposal-over-a-write.md)
- [Voters without a majority leave the last writes on one disk](survivors-do-not-share-their-log.md)
- [A recovery that never started lost a write that a returned voter had](killed-recovery-on-an-old-disk-loses-a-write.md)
- [A second recovery on an old disk can give one era two logs](late-consent-forks-an-era.md)
- [An order to recover that was held up could start a recovery long afterwards](late-order-to-recover.md)
- [Late promises of dead incarnations counted in a restart, and forked the log](late-promises-undo-a-write.md)
- [The example of a log consumer skipped writes after a forced recovery](log-consumer-misses-a-recovery.md)
- [Logs could not be compared after 64 changes of leader, or across an upgrade](logs-cannot-be-compared.md)
- [`perch recover` did not warn of a replaced voter whose `data/PROCESSES` was missing](missing-processes-file-hides-a-replacement.md)
- [A node that got another result from the same log went on answering](no-node-notices-a-fork.md)
- [Old disks that have gone on alone are not always the side that stops](old-disks-go-on-alone.md)
- [An old disk that has gone on alone was not always stopped when it met the cluster](old-side-is-not-always-stopped.md)
- [An old disk from a smaller cluster forked it](one-voter-disk-forks-cluster.md)
- [A recovery failed each time that a voter heard of it from a third node](recovery-heard-at-second-hand.md)
- [A forced recovery may not bring service back on narrow links](recovery-never-ends-on-a-narrow-link-and-a-slow-disk.md)
- [A forced recovery was slow if a link needed seconds for one voter's tail](recovery-on-a-narrow-link.md)
- [A forced recovery can end a dispute in favour of the altered data](recovery-settles-a-dispute.md)
- [A recovery in a dispute said that the cluster takes writes](recovery-in-a-dispute-claims-to-take-writes.md)
- [A voter that alone has seen its removal chosen could strand a recovery](removed-voter-strands-a-recovery.md)
- [A replaced voter that still ran could fork the log in a recovery](replaced-voter-still-consents.md)
- [A recovery on good disks lost writes that were acknowledged after an earlier recovery](second-recovery-loses-new-writes.md)
- [Putting a voter's true folder back stopped the true cluster, and only that](second-rollback-stops-the-true-cluster.md)
- [A snapshot replaced data that could not be compared, with nothing set aside](snapshot-replaces-data-that-cannot-be-compared.md)
- [Recoveries stranded good disks](two-good-disks-stranded.md)
- [Five voters lost acknowledged writes when two came back with old disks](two-old-disks-lose-writes.md)
- [A leader that woke from a freeze made the running cluster set its data aside](woken-leader-wipes-running-majority.md)
- [One transaction took effect on some nodes and not on others](work-charge-forks-replicas.md)

## Restarts and changes of members

- [Promoting a drained reader waited for ever](promoting-a-drained-reader-hangs.md)
- [A candidate holds every member's copy of the tail, and runs out of memory](promises-carry-the-whole-tail.md)
- [`--can-stop` and `member remove` agreed, and the cluster stopped](can-stop-says-yes-without-proof.md)
- [The manual's steps for moving a node never passed `--can-stop`](moving-a-node-never-passes-can-stop.md)
- [`perch member add` succeeded before the disks had the new voter](add-returns-before-it-is-saved.md)
- [A corrected address was never used, so `perch member add` waited for ever](corrected-address-hangs-member-add.md)
- [A dead process's late messages hid the process that had replaced it](dead-process-hides-its-successor.md)
- [A SIGHUP ended a node or an edge that had just started](early-sighup-ends-a-node.md)
- [An empty node panicked when a cache renewed its sub-lease](empty-node-panics-on-cache-renewal.md)
- [A voter that moves back to a former address is never reached](former-address-blocks-a-restart.md)
- [An init or a restore that raced an emptied node's start formed a second cluster](init-races-an-emptied-node.md)
- [An upgraded folder passed for an earlier release's for seconds after its node had joined](joined-but-history-unsaved.md)
- [A large roster locked out a distant operator](large-roster-locks-out-a-distant-operator.md)
- [`perch member add` waited without end for another voter that was gone](member-add-waits-for-a-dead-voter.md)
- [`perch member` put a majority of the voters in one region, and nothing warned](member-puts-majority-in-one-region.md)
- [The guide left a moved voter with a certificate for its old host](moved-voter-keeps-its-certificate.md)
- [`perch member remove` gave up on a leader that had just begun](new-leader-cannot-be-removed.md)
- [After a name was added again elsewhere, a restart with the old file left a healthy majority unable to serve](old-address-stops-majority.md)
- [After a read of a prefix, a node took 9 s to stop](prefix-read-stalls-every-stop.md)
- [A reader that the cluster file puts in a distant region stayed without a lease](reader-in-the-wrong-region.md)
- [`perch member remove` succeeded before the voters had saved the removal](remove-returns-before-it-is-saved.md)
- [A restore could take an emptied member, if the new file gave it another name](renamed-node-ignores-callers.md)
- [After an interrupted `perch init`, its repeat said that nothing was left to do](repeated-init-hides-a-low-level.md)
- [A repeated `perch member add` never ended, and gave a false reason](repeated-member-add-waits-for-ever.md)
- [An interrupted `perch member remove` never succeeded when repeated](repeated-removal-never-succeeds.md)
- [Commands advised `perch init` while the nodes with data were down](empty-node-brings-advice-to-init.md)
- [A voter that was replaced under its name, but still ran, let another node read stale data](replaced-voter-still-grants.md)
- [A restart or a recovery stalled if one link carried reports but not the log](restart-stalls-on-one-bad-link.md)
- [With one voter of three down, a restart of another stops the cluster](restart-with-a-voter-down-stops-all.md)
- [Without DNS, a cut of 2 s stopped the cluster](short-cut-without-dns-stops-the-cluster.md)
- [A cluster file with voters that do not run holds up a restart](stale-file-holds-up-a-restart.md)
- [A node that was replaced under its name, while it still ran, gave stale reads](two-processes-one-name.md)

## Disks and upgrades

- [`perch init` left a new cluster with shares at feature level 4](init-with-shares-stays-at-level-4.md)
- [The window's spill used up the headroom, and writes stayed refused](spill-fills-the-disk.md)
- [A sole voter took a missing count for zero](sole-voter-trusts-a-missing-count.md)
- [A keeper that changed its replica during an audit counted twice](a-moved-keeper-counts-twice.md)
- [A power cut could take a file's checksums, and an earlier release's findings were not missed](companions-of-old-and-new-files-are-lost.md)
- [One start of a voter hid that its log had lost synced writes](a-start-hides-a-cut-log.md)
- [A node that found damage while it was stopping forgot the SIGTERM, and went on running](damage-cancels-sigterm.md)
- [Damage to a crashed node's newest writes passed for a torn write](damaged-log-passes-for-torn.md)
- [Expiry used up the headroom, and every voter exited](expiry-fills-every-disk.md)
- [Two megabytes of writes overran the headroom, and every voter exited](first-writes-overrun-the-headroom.md)
- [Flushed keys came back at a keeper whose disk had stalled](flushed-keys-return-at-a-keeper.md)
- [A hung disk held GETs of keys that were in memory](hung-disk-holds-gets-of-keys-in-memory.md)
- [A user who could only read filled every disk](kept-reads-fill-every-disk.md)
- [A user's key made a manifest that a full disk had cut short count as damaged](key-makes-a-torn-manifest-damage.md)
- [A sorted file that was overwritten by another gave wrong values](misplaced-block-gives-wrong-values.md)
- [Nodes behind separate bind mounts filled their disk, and exited](nodes-behind-bind-mounts-fill-their-disk.md)
- [Going back to an older release dropped writes without a word](older-release-opens-newer-folder.md)
- [Reads of overdue keys used up the last room on every disk](reads-of-expired-keys-fill-every-disk.md)
- [A node that restarts with less memory loaded every token](restart-loads-every-token.md)
- [The scrub skipped the manifests and the write-ahead logs](scrub-skips-the-manifest.md)
- [Nodes that shared a file system each counted its headroom as their own](nodes-on-one-disk-share-one-headroom.md)
- [A node that restarted often never scrubbed its last files](scrub-starts-over.md)
- [An I/O error late in a start ended in a panic](failed-listing-panics-at-a-start.md)
- [After `DBSIZE`, long keys took memory that nothing bounded by size](counts-keep-long-keys.md)
- [A node that restarted with less memory loaded every kept reply of sessions](restart-loads-every-reply-of-sessions.md)
- [A small node passed its `--memory` under plain writes](small-node-passes-its-memory.md)
- [A small table stayed over its limit after a burst](small-table-keeps-spare-pages.md)
- [After a start, the stream could stay far above `log_max_size`](stream-passes-its-limit-after-a-start.md)
- [A filter of system calls killed every command](filter-of-system-calls-kills-a-node.md)
- [A snapshot's progress was undercounted, and only the log said that it did not fit](snapshot-is-misjudged.md)
- [An SMOVE made a node fork at the upgrade from 4277865](smove-forks-nodes-at-the-upgrade.md)
- [Keys that are deleted during a snapshot may not give their room back](snapshot-keeps-deleted-data.md)
- [A sole voter dropped a damaged last write without a word](sole-voter-drops-a-damaged-last-write.md)
- [A sole voter served although it knew that its log had lost writes](sole-voter-serves-a-cut-log.md)
- [A block that could not be read put a node in a crash loop that only an operator ended](unreadable-block-loops-for-ever.md)
- [An unreadable file of checksums stopped a sole voter](unreadable-checksum-file-stops-a-sole-voter.md)
- [After an upgrade, a transaction that the first release refused took effect](upgrade-replays-mset-differently.md)
- [After a crash, a user's old value could be replayed as a write to any key](value-is-replayed-as-a-batch.md)

## Commands and their answers

- [An `XREAD` with one `$` skipped another prefix's entries](xread-with-one-dollar-skips-entries.md)
- [A blocked read from a time gave earlier entries](blocked-read-from-a-time-gives-earlier-entries.md)
- [A node that is too far for a lease refused `LOGID` for ever](too-far-node-refuses-logid.md)
- [A blocked pop was woken by a key of another type](blocked-pop-wakes-for-another-type.md)
- [Bull seemed unable to move many large delayed jobs](bull-cannot-move-many-large-jobs.md)
- [Bull's delayed jobs never ran once many were due](bull-delayed-jobs-never-run.md)
- [Lexical ranges missed members, and removed others](bylex-misses-members.md)
- [A Celery worker hung while it restored its tasks](celery-worker-hangs-restoring-tasks.md)
- [A draining transaction deleted a list that it could not read](drain-transaction-deletes-what-it-could-not-read.md)
- [EVALSHAs in one transaction exhausted every node's memory](evalsha-in-multi-exhausts-every-nodes-memory.md)
- [A refused WATCH failed the next caller's transaction](failed-watch-spoils-another-callers-exec.md)
- [`INFO keyspace` missed most keys once data exceeded memory](info-keyspace-misses-most-keys.md)
- [`KEYS` and `GET` saw two writes in opposite orders](keys-contradicts-get.md)
- [KEYS and SCAN showed half of an atomic write](keys-shows-half-a-write.md)
- [A large watched read got NOLEASE at every node](large-watched-read-always-gets-nolease.md)
- [A write that stated tick n took effect after `LASTTICK` had said n + 30](lasttick-outruns-its-writes.md)
- [Writes became visible in another order than the log's](log-order-release.md)
- [Four scripts silently got other answers than in Redis](lua-differs-from-valkey-unlisted.md)
- [`math.random` clamped its bounds to 2³¹](math-random-clamps-its-bounds.md)
- [New pops starved a blocked waiter](new-pops-starve-a-blocked-waiter.md)
- [A node kept each connection's last write in memory](node-keeps-each-connections-last-write.md)
- [A used ONCE token did not stop a FENCE](once-fence.md)
- [One ZADD exhausted every node's memory](one-zadd-exhausts-every-nodes-memory.md)
- [only-watched did not guard its own pipeline](only-watched-misses-its-own-pipeline.md)
- [A transaction with too large a reply took effect](oversized-step-does-not-stop-transaction.md)
- [PINGs between writes failed a pipeline at a node](ping-between-writes-fails-a-pipeline.md)
- [Pipelined pops failed with "values grew", although nothing grew](pipelined-pops-fail-though-nothing-grew.md)
- [A pipelined script failed on an idle cluster](pipelined-script-fails-on-an-idle-cluster.md)
- [A plain read could get an error that is meant for writes](read-gets-a-writes-error.md)
- [A refused EXEC left its transaction open for the next caller](refused-exec-leaves-its-transaction-open.md)
- [After a refused ONCE MULTI, the steps ran one by one](refused-multi-runs-its-steps-unwatched.md)
- [Removing a user changed its past entries of perch:log](reload-rewrites-the-user-of-log-entries.md)
- [`REPLYLOST` could stand for a write that had failed](replylost-hides-an-error.md)
- [A reused ONCE token crashed a majority](reused-token-crashes-a-majority.md)
- [A reused ONCE token shifted a connection's later replies](reused-token-shifts-later-replies.md)
- [Blocked pops that rotate a list were served one a second](rotating-pops-are-served-one-a-second.md)
- [SCRIPT FLUSH ran in a failed transaction, and again under one token](script-flush-runs-when-it-should-not.md)
- [A script that passed a limit kept half of its writes](script-past-a-limit-keeps-its-writes.md)
- [Commands behind a write and SUBSCRIBE ignored the subscription](subscribe-behind-a-write-comes-late.md)
- [Tracking missed keys that a script read without declaring them](tracking-misses-a-scripts-undeclared-keys.md)
- [Three refusals did not say what had happened](unclear-refusals.md)
- [A read of very many keys got a final error, but only on some ways](wide-read-gets-a-final-error.md)
- [A write took effect behind a deferred write that was refused](write-passes-a-refused-deferred-write.md)

## Clocks and expiry

- [A brief step of most clocks deletes every key with a TTL](clock-step-deletes-every-key-with-a-ttl.md)
- [A start with wrong clocks deletes every key with a TTL](start-with-wrong-clocks-deletes-keys.md)
- [A start goes by a wrong clock, if the clocks differ or no key is due yet](start-goes-by-a-wrong-clock.md)
- [Confirming clocks just as they are mended deletes keys](confirmation-goes-by-old-readings.md)
- [Nodes that start end keys before a witness with the same wrong clock has spoken](newcomers-outrun-a-witness.md)
- [A verdict believes a time that the clocks have left](verdict-believes-a-time-that-the-clocks-have-left.md)
- [Voters on old disks overrule a reader that was added later](reader-added-after-the-copies-is-overruled.md)
- [`perch recover --keep` hangs beside the reader that showed the loss](keep-hangs-beside-its-witness.md)
- [In a pipeline, `TIME` can tell less than a script ahead of it was told](time-falls-behind-a-scripts.md)
- [With shares, `perch backup --salvage` fails in a dispute](salvage-fails-in-a-dispute.md)
- [A witness that was briefly away comes too late, and every key with a TTL is deleted](witness-that-was-away-comes-too-late.md)
- [Only a leader sees unequal steps, and every key with a TTL is deleted](only-a-leader-sees-unequal-steps.md)
- [One reader's fast clock makes the whole cluster refuse TTLs](one-readers-fast-clock-refuses-all-ttls.md)
- [With time daemons, a far leader's fast wall clock ends keys too early](fast-wall-clock-closes-keys-early.md)
- [A lock of 500 ms lasts an hour after the clocks are mended](script-sets-an-hours-lock-after-a-clock-is-mended.md)
- [A clock that the status names still gives stale reads](named-clock-gives-stale-reads.md)
- [A later write is acknowledged while the slots from a disk are in doubt](later-reply-vouches-for-slots-in-doubt.md)
- [Under a wrong clock, the simulator excuses a missed `DEL`](simulator-excuses-a-missed-delete.md)
- [A clock a little outside its bound lets two reads disagree](slightly-wrong-clock-lets-two-reads-disagree.md)
- [Two readers whose clocks erred in opposite ways gave stale reads, and said that all was well](clocks-50ms-from-true-time.md)
- [A far node showed a key just past its deadline](far-node-shows-a-key-just-past-its-deadline.md)
- [A scan listed a key that fell due meanwhile, beside a later one](scan-lists-a-key-that-fell-due-meanwhile.md)
- [One client's TIME slowed an edge's other reads](one-clients-time-slows-an-edges-other-reads.md)
- [A key was read after its TTL had run out](expired-key-is-read.md)
- [Full disks refused a `WATCH` of an expired key](full-disks-refuse-a-watch-of-an-expired-key.md)
- [While a voter was being replaced, keys ended by the fastest clock](removing-a-voter-ends-keys-by-the-fastest-clock.md)
- [Expiring keys stalled a connection's reads](expiring-keys-stall-a-connections-reads.md)
- [A time daemon that slewed the clock could make a read stale](fast-slew.md)
- [Full disks refused reads and scans that met an overdue key](full-disks-refuse-reads-of-expired-keys.md)
- [When a hot key expired, its reads flooded the log](hot-keys-expiry-refuses-reads.md)
- [A late write set scripts' time back](late-write-sets-time-back.md)
- [`SCAN` failed on a healthy cluster while many keys fell due](mass-expiry-fails-a-scan.md)
- [An old proof against a peer's clock can make a good clock count as bad](old-proof-blames-a-good-clock.md)
- [With one voter down and one clock wrong, no key expired](one-wrong-clock-and-a-crash-stop-all-expiry.md)
- [A read between two pipelined writes showed a key after its deadline](pipelined-read-shows-an-overdue-key.md)
- [A queued read showed a key beside a value from after its deadline](queued-read-mixes-two-times.md)
- [A queued read showed a key after TIME had passed its deadline](queued-read-shows-a-key-past-its-deadline.md)
- [A queued write saw a key after TIME had passed its deadline](queued-write-sees-a-key-past-its-deadline.md)
- [A repeat told a later `TIME`, so a lock seemed to last longer than it did](repeat-tells-a-later-time.md)
- [A read-only script saw a key past its own TIME](read-only-script-sees-a-key-past-its-own-time.md)
- [A transaction of reads showed a key past its own TIME](read-transaction-shows-a-key-past-its-own-time.md)
- [A token's look-up ended keys an hour early](token-look-up-ends-keys-an-hour-early.md)
- [A TTL behind a blocked XREAD was cut short](ttl-behind-a-blocked-xread-is-cut-short.md)
- [A script saw a key expire before its time](script-sees-key-expire-before-its-time.md)
- [A clock that was known to be bad was trusted again when its links turned slow](slow-links-clear-a-bad-clock.md)
- [Steady writes outran expiry, ever further](steady-writes-outrun-expiry.md)
- [`TIME` showed a key to be due that was still there](time-shows-a-key-due-that-is-still-there.md)
- [At a node that doubted the time, a `TIME` between writes told the moment of its reply](time-in-doubt-tells-the-moment-of-its-reply.md)
- [At an edge, `TIME` showed that a key was due, and the next read found it](time-at-an-edge-runs-ahead-of-its-reads.md)
- [A clock a little outside its bound gives stale reads, and nothing warns](unseen-bad-clock-gives-stale-reads.md)
- [A `WATCH` of a key that had just expired aborted its `EXEC`](watch-of-an-expired-key-aborts-exec.md)
- [A watched key was shown after its deadline had stopped a transaction](watched-key-outlives-the-exec-that-it-stopped.md)
- [Nodes that woke from a pause showed and revived expired keys](woken-node-revives-expired-keys.md)
- [A woken node revived an expired key that it had not applied](woken-node-revives-a-key-it-has-not-applied.md)
- [A minority of wrong clocks could end keys early](wrong-minority-ends-keys.md)

## Takeovers and stalls

- [A link that was kept ready had no room for the backlog](a-ready-link-had-no-room-for-the-backlog.md)
- [A former leader's writes fail for seconds after its narrow links heal](former-leader-is-throttled-after-its-links-heal.md)
- [A takeover is slow just after the standby's narrow links heal](takeover-is-slow-after-a-narrow-link-heals.md)
- [A cut that leaked a few messages passed for a record of freezes](a-cut-passes-for-freezes.md)
- [A bare majority that went round a link changed ballots for ever](bare-majority-changes-ballots-for-ever.md)
- [Both ends of a dead link kept detours that led nowhere](blind-detours.md)
- [One stalled log and a clean restart stopped the cluster](blocked-log-freezes-the-node.md)
- [Brief packet loss between followers throttles the next leader](brief-loss-throttles-the-next-leader.md)
- [A brief pause of the leader holds a large write for 2 s](brief-pause-holds-a-large-write-for-2s.md)
- [A node that crashed with a full log pipe never exited](crashed-node-hangs-on-a-full-log-pipe.md)
- [A deaf voter that went round a link kept a leader that had no majority](deaf-voter-on-a-detour-keeps-the-leader.md)
- [When all delays tripled at once, a needless takeover could time writes out](delay-step-costs-a-takeover.md)
- [The first takeover floods its links](first-takeover-floods-its-links.md)
- [One write of 50 kB keeps a deaf leader for over 2 s](large-write-keeps-a-deaf-leader.md)
- [A survey that came late undid the ranking of backups](late-survey-splits-takeover.md)
- [A leader whose log reached too few voters was never replaced](leader-without-a-majority-is-kept.md)
- [UDP that loses half its packets is not left for TCP](lossy-udp-is-never-left-for-tcp.md)
- [A standby with narrow links stalls a takeover](narrow-standby-stalls-a-takeover.md)
- [One node whose messages came seconds late made every write fail](one-late-node-stops-all-writes.md)
- [Probations outlasted a starvation that all nodes had shared](probation-outlasts-a-shared-starvation.md)
- [A reader that changed its feed in a takeover held up writes for a round trip](reader-turns-to-a-far-feed.md)
- [Readers kept a deaf leader as their feed, and their writes all failed](readers-keep-a-deaf-leader.md)
- [With a cut link and a second bad one, a leader that serves no majority is kept for too long](relay-keeps-a-leader-without-a-majority.md)
- [Receiving again a write that named one key many times took quadratic time](repeated-key-stalls-a-takeover.md)
- [A healthy voter's writes failed for as long as its way to a sick leader was bad](sick-leader-shuts-out-a-voter.md)
- [A backup that has just turned slow still takes over](slow-backup-takes-over.md)
- [One slow disk stopped every region's writes](slow-disk-stalls-every-write.md)
- [A snapshot crawls on a lossy link, and starts over](snapshot-crawls-on-a-lossy-link.md)
- [A takeover took 2 s when the first backup was down](takeover-is-cold-when-backup-is-down.md)
- [Without UDP, a takeover on busy links stalled two regions for seconds](takeover-without-udp-stalls-on-busy-links.md)
- [Two sick voters passed the lead back and forth](two-sick-voters-pass-the-lead-for-ever.md)
- [Two sick voters of five could still stop all writes](two-sick-voters-still-stall-writes.md)
- [A voter that needs two relays to reach the leader takes no writes](voter-two-relays-from-the-leader.md)
- [Waiting writes made a node refuse forwarded reads](waiting-writes-refuse-forwarded-reads.md)
- [A leader that woke got its lease back while far behind](woken-leader-stalls-writes-again.md)
- [Lopsided links delay the replies to writes](lopsided-links-delay-replies.md)
- [Notices ended caching at a node whose clock was ahead](notices-end-caching.md)
- [A grant that no lease needed held reads](spare-grant-holds-reads.md)

## Clients and Sentinel

- [A transaction ran although the key that it had watched had changed](lost-watch-on-another-key-is-ignored.md)
- [A failed WATCH made the next caller's transaction reply null](failed-watch-silences-the-next-transaction.md)
- [An edge and go-redis both waited to send, and a write ran twice](standoff-outlasts-a-shortage.md)
- [A run of a sentinel's events deadlocks rueidis](run-of-events-deadlocks-rueidis.md)
- [By way of edges, an overload collapses](overload-collapses-at-edges.md)
- [An edge refuses a patient client's pipeline](edge-refuses-a-patient-clients-pipeline.md)
- [A long pipeline outlasts its client's time-out, and runs again](long-pipeline-outlasts-its-client.md)
- [A clean stop made go-redis apply a write twice](clean-stop-repeats-pipeline.md)
- [A node that is cut off sends the push that deadlocks rueidisaside](cut-off-node-hangs-rueidisaside.md)
- [A node that came back from a cut named new masters for healthy regions](cut-off-sentinel-moves-a-healthy-master.md)
- [A sentinel that is cut off keeps its clients at a master that then fails](cut-off-sentinel-names-a-dead-master.md)
- [While a new right was reloaded, broadcast tracking at an edge lost invalidations](edge-bcast-misses-a-newly-granted-key.md)
- [An edge kept to one stray node, and refused its own cluster for ever](edge-bonds-to-one-stray-node-for-ever.md)
- [A pipeline of many reads deadlocked at an edge, and its write applied twice](edge-deadlocks-on-a-pipeline-of-reads.md)
- [An edge cut a pipeline far below its limit, if that waited for 1 s](edge-cuts-a-small-pipeline-that-waits.md)
- [An edge's hang-up destroyed unread replies, and ioredis repeated their writes](edge-overflow-makes-ioredis-repeat-writes.md)
- [An edge used a stray node until more of its own answered](edge-uses-a-stray-node-until-its-own-answer.md)
- [A short cut moved an edge to a restored copy of its cluster, for good](edge-defects-to-a-restored-copy.md)
- [A slow reader that an edge disconnected lost what its pops took](evicted-reader-loses-its-pops.md)
- [The edge dropped elements that it had popped for waiting clients](edge-drops-a-popped-element.md)
- [An edge that was short of memory dropped large popped elements](edge-drops-large-popped-elements.md)
- [The edge dropped a tracking client with a write in flight, which then applied twice](edge-drops-tracking-client-and-repeats-write.md)
- [An edge's connection hung behind an XREAD that the edge had failed](edge-hangs-behind-an-xread-it-has-failed.md)
- [The edge held a refusal past 3 s, so a write applied twice](edge-holds-refusal-past-3s-timeout.md)
- [The edge ignored the name only-watched](edge-ignores-only-watched.md)
- [An edge goes on using a node whose authority it has dropped](edge-keeps-a-node-of-a-dropped-authority.md)
- [The edge kept each connection's large buffer](edge-keeps-each-connections-large-buffer.md)
- [The edge and the Go client used a node of another cluster](edge-mixes-nodes-of-two-clusters.md)
- [Among busy nodes, an edge moved a pipeline again and again, until its writes failed](edge-never-stays-at-a-busy-node.md)
- [The edge did not track a key that had been refused before](edge-never-tracks-a-key-it-was-refused.md)
- [At an edge, commands behind a blocked one ran after their client had gone](edge-pipeline-behind-a-blocked-command-outlives-its-client.md)
- [A pipeline of far reads outlasted 3 s, and its write repeated](edge-pipeline-of-far-reads-repeats-a-write.md)
- [After a recovery, an edge connection's earlier write overwrote its later one](edge-reorders-writes-across-a-recovery.md)
- [On full disks, an edge failed the reads and deletions of a connection that also wrote](full-disks-fail-an-edges-reads.md)
- [A recovery on good disks lost the elements that blocking pops had taken](lossless-recovery-loses-popped-elements.md)
- [Below level 2, a forbidden write in doubt hung a pop, or cost a later write its reply](edge-below-level-2-hangs-or-drops-replies.md)
- [A clean restart of the edge applied part of a pipeline twice](edge-restart-repeats-a-pipeline.md)
- [Through an edge, blocked pops were served out of turn](edge-serves-blocked-pops-out-of-turn.md)
- [A clean stop of an edge applies part of a connection's first pipeline twice](edge-stop-repeats-a-stalled-first-pipeline.md)
- [A clean stop of an edge applied part of a stalled pipeline twice](edge-stop-repeats-a-stalled-pipeline.md)
- [After a restore, an edge's subscriber stayed connected and heard nothing](edge-subscriber-is-deaf-after-a-restore.md)
- [An edge's subscriber stayed connected when its user lost a right, and missed events](edge-subscriber-outlives-its-right.md)
- [An edge took the tick of a node that a recovery had left behind](edge-takes-the-tick-of-a-node-left-behind.md)
- [The edge's wait for a node added to its 2.75 s, and a write repeated](edge-wait-for-a-node-repeats-a-write.md)
- [The edge kept no deadline on a line that had stalled](edge-waits-for-ever-on-a-stalled-line.md)
- [A blocked XREAD from $ skipped entries when it changed node](edge-xread-dollar-skips-entries.md)
- [With the documented settings, a failed WATCH failed the transaction of the connection's next borrower](failed-watch-stays-in-a-pool.md)
- [A farewell that was meant for go-redis crashed other clients](farewell-crashes-other-clients.md)
- [A cluster's first Sentinel client could apply a write twice](first-sentinel-client-is-not-handed-over.md)
- [A forbidden read between two writes wedged an edge's connection](forbidden-read-wedges-an-edge-connection.md)
- [The Go client could not finish a long SCAN in a region of two nodes](go-client-cannot-finish-scan.md)
- [Over TLS, the Go client timed out on a long reply](go-client-chokes-on-a-long-reply.md)
- [The Go client dropped the caller's token from a blocking pop](go-client-drops-own-token-on-blocking-pop.md)
- [The Go client waited for a frozen region until its time-out](go-client-runs-out-of-hedges.md)
- [A Go client's writes delayed its reads](go-client-writes-delay-its-reads.md)
- [The Go client's XREAD from $ skipped entries when its node froze](go-client-xread-dollar-skips-entries.md)
- [The Go client's first large write to a node waited 2.5 s if that node had frozen](go-clients-first-large-write-waits-at-a-frozen-node.md)
- [After a restore, the Go client's blocking `XREAD` missed the new entries](go-clients-xread-is-deaf-after-a-restore.md)
- [With the documented settings, a failed WATCH of go-redis failed the transaction of the connection's next borrower](go-redis-keeps-a-failed-watch.md)
- [With the documented settings, go-redis never left the sentinel of a frozen node](go-redis-stays-with-a-frozen-sentinel.md)
- [A clean stop or a handover made ioredis and node-redis run a transaction without its watch](handover-drops-a-watch.md)
- [A handover fails commands of plain go-redis clients](handover-fails-plain-clients.md)
- [A sentinel that had been cut off corrected its guess with no handover](healed-sentinel-corrects-its-guess.md)
- [Idle blocked pops stalled the other clients of an edge](idle-pops-stall-every-client-of-an-edge.md)
- [With the documented settings, a transaction made ioredis return another key's value](ioredis-multi-shifts-replies.md)
- [A large pipeline deadlocked, and its writes repeated](large-pipeline-deadlocks-and-repeats-its-writes.md)
- [A late packet from a sentinel made go-redis apply writes twice](late-news-repeats-go-redis-writes.md)
- [A refusal made a stock client resend a pipeline of which a late part had run](late-packet-repeats-pipeline.md)
- [An edge closes a connection whose write has been in doubt for 18 s](long-outage-closes-an-edge-connection.md)
- [A blocking pop can lose its element in an outage that outlasts its time-out by 9 s](long-outage-loses-a-popped-element.md)
- [When a lost majority returned, sentinels sent clients from node to node with no handover](lost-majority-shuffles-masters.md)
- [An edge could pass on `NOPERM` for a write that had run](lost-rights-hide-a-write-in-doubt.md)
- [A master that could hear but not send was replaced while it had writes in flight](mute-master-loses-its-writers.md)
- [A node that had just got its lease could name a log of zeros](new-node-names-a-log-of-zeros.md)
- [NOAUTH on a retry hid that a write may have run](noauth-hides-a-write-in-doubt.md)
- [With the documented settings, node-redis applied writes twice when its node crashed](node-redis-resends-writes.md)
- [With the documented settings, one clean stop could make node-redis's `use` hang for good](node-redis-use-hangs-after-a-stop.md)
- [With the documented settings, node-redis waited without end for a frozen node that it had just dialled](node-redis-waits-for-a-frozen-node.md)
- [One node's crash lost elements that were popped through the edge](one-crash-loses-large-popped-elements.md)
- [Commands behind a blocked pop ran after their client had gone](pipeline-behind-a-pop-outlives-its-client.md)
- [A pipeline of blocking pops lost its elements, with no fault](pipelined-blocking-pops-lose-elements.md)
- [A pipeline of pops lost its elements on a healthy cluster](pipelined-pops-lose-their-elements.md)
- [A pop behind a refused write hung its connection to an edge](pop-behind-a-refusal-hangs-its-connection.md)
- [After a node's crash, ioredis ran its transaction unwatched](ioredis-loses-its-watch-in-a-crash.md)
- [A watched EXEC that was resent under ONCE ran unwatched](once-resends-a-watched-exec-unwatched.md)
- [A pop whose outcome nobody learned lost its element](pop-in-doubt-loses-its-element.md)
- [One slow reader at an edge stopped all of its user's pops](one-slow-reader-at-an-edge-stops-all-pops.md)
- [The Go client's `Close` lost the elements of pops in flight](go-clients-close-loses-popped-elements.md)
- [A node that stopped cleanly dropped its put-backs](stopping-node-drops-its-put-backs.md)
- [An edge that was replaced in an outage dropped the pops that it owed](replaced-edge-drops-its-put-backs.md)
- [An edge put back only 125 pops a second, and lost the rest](edge-puts-back-too-slowly.md)
- [Full disks took pops, but refused to put their elements back](full-disks-take-pops-but-refuse-put-backs.md)
- [A cut of a few minutes lost popped elements](long-cut-loses-popped-elements.md)
- [A node that caught up by a snapshot lost popped elements](snapshot-loses-popped-elements.md)
- [A queue whose TTL was kept renewed lost a popped element](renewed-queue-loses-its-put-back.md)
- [Behind a proxy, a pop whose client had hung up was lost](proxy-hides-a-hang-up-and-loses-the-pop.md)
- [A pop was lost when Python's asyncio hung up over TLS](tls-hang-up-of-asyncio-loses-the-pop.md)
- [A user destroyed jobs in a queue over which it had no right](colliding-key-destroys-anothers-jobs.md)
- [Pops that were put back reversed a queue](put-back-reverses-a-queue.md)
- [One user's small pushes held up all writes for seconds](put-back-tokens-hold-up-all-writes.md)
- [Commands that would have deleted nothing dropped a held job](harmless-commands-drop-held-pops.md)
- [An edge put back elements that it had begun to send](half-sent-reply-is-put-back.md)
- [A node put back nothing of a reply that it could not send](node-loses-unsent-elements.md)
- [A reply that was cut inside its last element crashed the edge](cut-last-element-crashes-an-edge.md)
- [`XREAD BLOCK 0` replied null](endless-read-replies-null.md)
- [Behind an edge, the Go client could read from before `$`, and left its reads at the node](go-client-follows-from-a-lagging-node.md)
- [An edge that starts with one seed left serves nothing](edge-with-one-seed-left-does-not-start.md)
- [SIGUSR2 handed the port to an edge that could not serve](successor-that-cannot-serve-takes-the-port.md)
- [Slow readers or dead edges stopped their user's pops everywhere](dead-holders-stop-a-users-pops.md)
- [An edge answered reads after the time-out that their client had stated](stated-time-out-makes-an-edges-reads-late.md)
- [One call of `BLMOVE` moved two jobs, and a pop outlasted its time-out](one-blmove-moves-two-jobs.md)
- [Where writes are slow, `BLMOVE` got `UNKNOWN` though nothing had failed](far-blmove-gets-unknown.md)
- [A pop without a time-out replied null at a stop](endless-pop-replies-null-at-a-stop.md)
- [A blocking pop in doubt made go-redis repeat its pipeline](pop-in-doubt-repeats-its-pipeline.md)
- [One pause of the leader lost a pipelined pop's element](one-leader-pause-loses-a-pipelined-pop.md)
- [A pop or write that started late outlasted its client's time-out](late-pop-outlasts-its-pipeline.md)
- [An edge that was short of memory made go-redis repeat writes](cramped-edge-makes-go-redis-repeat-writes.md)
- [An edge took 5.5 s over a login's first `TAGGED` command in an outage](edge-answers-a-tagged-command-late.md)
- [The Go client's pop outlasted its context](go-clients-pop-outlasts-its-context.md)
- [Pops behind one that had waited outlasted go-redis](pops-behind-a-wait-outlast-go-redis.md)
- [A pop behind other waiters gets `WRONGTYPE` in its first 0.5 s](queued-pop-gets-wrongtype.md)
- [A `QUIT` made a node refuse the commands behind a blocked read](quit-refuses-writes-behind-a-blocked-read.md)
- [With the documented settings, a short freeze or a clean stop failed transactions of reads](read-transactions-fail-in-a-freeze.md)
- [With the documented settings, redis-py ran a watched transaction twice when its master froze](redis-py-repeats-watched-exec.md)
- [A rejected write made an edge connection's next watched EXEC reply null](rejected-write-spoils-a-later-watch-at-an-edge.md)
- [A removed node that ran again named itself master of every region](removed-node-names-itself-master.md)
- [With the documented settings, node-redis could reset a connection before its WATCH had been sent](reset-overtakes-a-watch.md)
- [rueidisaside hung when a node behind its edge restarted](rueidisaside-hangs-when-a-node-restarts.md)
- [A flood of questions at a sentinel port could take a node's lease](sentinel-flood-takes-a-lease.md)
- [A region whose only node was removed lost its Sentinel service](sentinel-forgets-a-region.md)
- [In a stall, an edge took a shared connection's backlog for a long pipeline](shared-connection-passes-for-a-long-pipeline.md)
- [With the documented settings, one slow read stopped every read of ioredis](slow-read-stops-ioredis.md)
- [One stalled client of an edge stopped the writes of all edges](stalled-edge-client-stops-all-writes.md)
- [Clients that kept vanishing from an edge made others' writes get `OOM`](vanishing-clients-fill-the-memory-for-replies.md)
- [A steady writer kept an edge from stopping](steady-writer-keeps-an-edge-from-stopping.md)
- [After lapsed leases, three stock clients failed reads or stayed in another region](stock-readers-after-lapses.md)
- [With the documented settings, a short freeze failed reads in go-redis and node-redis](stock-reads-fail-in-a-freeze.md)
- [A stopping master that was cut off held a scan until its write was resent](stop-and-cut-repeat-a-write-before-a-scan.md)
- [A stop and a freeze of 3 s applied a write twice](stop-and-pause-repeat-writes.md)
- [A clean stop applied part of a stalled pipeline twice](stop-repeats-a-stalled-pipeline.md)
- [A stopping edge ends a blocking `XREAD` with null, although there are entries](stopping-edge-gives-a-stale-null.md)
- [An edge said that a resent watched transaction was discarded, though it ran](edge-aborts-a-resent-watched-exec.md)
- [One large message left an edge's subscribers connected and deaf](large-message-jams-an-edges-subscribers.md)
- [A node let go-redis repeat a slow pipeline](node-lets-go-redis-repeat-a-slow-pipeline.md)
- [A pipeline's `SCAN`, `DBSIZE` and `XLEN` ran one after another](pipelined-scans-run-one-after-another.md)
- [After SIGUSR2, an edge sent a client's invalidations to another connection](successor-redirects-invalidations-to-a-stranger.md)
- [A pipeline of reads that were pinned to two regions was mostly refused](pipeline-of-pinned-reads-is-refused.md)
- [At an edge, large reads between a pipeline's writes failed with no fault](large-reads-between-writes-fail.md)
- [At an edge, a scan with a write behind it failed with its node](scan-between-writes-fails-with-its-node.md)
- [An edge that had to turn to a far region failed a pipeline](far-move-fails-an-edges-pipeline.md)
- [An `EXEC` that waited for another connection's watch used up its pipeline's time](contested-exec-uses-up-a-pipelines-time.md)
- [A `ONCE` write behind an edge's first `AUTH` got `UNKNOWN too old`](token-behind-an-edges-first-login-is-too-old.md)
- [A script's own `NOAUTH` error failed its pipeline at an edge](scripts-noauth-error-closes-an-edges-connection.md)
- [An edge spelled `TRYAGAIN` so that redis-py did not know it](edge-hides-tryagain-from-redis-py.md)
- [At an edge, a write ran behind a refusal in its pipeline](tracked-read-lets-a-write-pass-a-refusal.md)
- [A tracked read stretches an edge's deadline](tracked-read-stretches-an-edges-deadline.md)
- [A tracking client pinned its last large command](tracking-client-pins-its-large-command.md)
- [`UNSUBSCRIBE` can miss an earlier message at a node that lags by over 1 s](unsubscribe-at-a-lagging-node-misses-a-message.md)
- [UNSUBSCRIBE dropped messages that were acknowledged before it](unsubscribe-drops-acknowledged-messages.md)
- [A wide tracked read hung at an edge, which dialled the nodes without end](wide-tracked-read-spins-an-edge-for-ever.md)

## Users, security and overload

- [Collections that are replaced quickly outrun their freeing](replaced-collections-outrun-their-freeing.md)
- [The first pace took noise and a slow region for an overload](first-pace-took-noise-for-overload.md)
- [A late leader was asked for more copies of the log](a-late-leader-is-asked-for-more-copies.md)
- [With shares, scans take turns at the log](scans-with-shares-take-turns-at-the-log.md)
- [An `MGET` is refused, although every keeper that it asks answers](far-mget-is-refused-though-keepers-answer.md)
- [With shares, a write that reads 20 MB never runs beside other writes](large-inputs-never-arrive-beside-other-writes.md)
- [With shares, a healthy node refuses pipelined reads while keys expire](shares-refuse-pipelined-reads-among-ttls.md)
- [With a keeper down, writes to lately deleted keys are refused](deleted-keys-stall-writes-without-a-near-keeper.md)
- [With shares, one burst of `MGET`s left a node collapsed](burst-of-mgets-leaves-a-keeper-collapsed.md)
- [With shares, a transaction fetched the large values that it only deleted](a-transaction-fetches-what-it-only-deletes.md)
- [Replies that nobody awaited blocked forwarded reads long after a burst](dead-replies-block-forwarded-reads.md)
- [One user's fence watches stalled all writes](fence-watches-stall-all-writes.md)
- [One small script tripled every node's memory](renaming-script-exhausts-every-nodes-memory.md)
- [A follower at an edge could never get past a large entry](large-entry-never-passes-an-edge.md)
- [Large values that were read often were never evicted](often-read-large-values-are-never-evicted.md)
- [A small node loaded the large nodes' whole window](small-node-loads-the-whole-window.md)
- [One `LREM` stopped the followers of every prefix](one-lrem-stops-every-follower.md)
- [A command of nearly 4 MiB never ran at a small node, and blocked its other writes](largest-command-blocks-a-small-node.md)
- [A removed node gets the password if no node that knows of the removal answers](lone-removed-node-gets-the-password.md)
- [A user confined to one prefix could tell when another's key was written](collision-shows-writes.md)
- [One user's watches forked the nodes](one-users-watches-fork-the-nodes.md)
- [A user who could only read aborted another user's transactions](reader-aborts-another-users-transactions.md)
- [One user's open watches made its new connections stop all writes](open-watches-make-first-execs-stop-all-writes.md)
- [Waits on many keys, or on one key many times, stopped all writes](wide-waits-stop-all-writes.md)
- [One user's underestimated commands held up all writes for seconds](underestimated-commands-hold-up-all-writes.md)
- [A user with a crafted key could stall other users' writes for seconds](collision-stalls-writes.md)
- [Every user of the machine could read the data, if the data folder existed with mode 0755](data-files-readable-by-others.md)
- [A peer kept all access after its authority was dropped](dropped-authority-keeps-its-peer.md)
- [One client of an edge changed the login that others share](edge-client-changes-shared-login.md)
- [An edge did not bound the messages that all its feeds held](edge-holds-unmarked-messages-without-bound.md)
- [One user's flood could outrun one very slow disk](flood-outruns-one-slow-disk.md)
- [A flood of writes that store nothing crowded out a modest user](futile-writes-crowd-out-a-light-user.md)
- [Wrong passwords from a user's own address held up its first login](guesses-hold-up-a-first-login.md)
- [A restore that got SIGHUP left the data unencrypted](hung-up-restore-leaves-plain-data.md)
- [Hanging up behind pipelined WATCHes flooded the log](hung-up-watches-flood-the-log.md)
- [A user who hangs up behind pipelines of writes floods a node](hung-up-writes-flood-a-node.md)
- [A loopback address with a zone made a node listen on every interface, without passwords](loopback-with-zone-listens-everywhere.md)
- [Idle connections could stop a node with a low limit on open files](low-limit-on-open-files.md)
- [With Multipath TCP allowed, the limit on unsent replies did nothing](mptcp-drops-the-limit-on-unsent-replies.md)
- [An idle cluster refuses most of one long pipeline](one-pipeline-is-mostly-refused.md)
- [One user could fill every disk, and no node could start again](one-user-fills-every-disk.md)
- [One user left another too few connections](one-user-leaves-too-few-connections.md)
- [A password's rotation closed edge subscribers that had the new password](password-rotation-closes-edge-subscribers.md)
- [One user's patterns and stuck subscribers held up the others' messages](patterns-on-many-connections-hold-up-others.md)
- [A user who administered one prefix could grow the roster without bound](prefix-admin-kills-cluster.md)
- [A user who may only read stalled others' blocked pops](reader-stalls-blocked-pops.md)
- [A login that was answered with an error still changed the user](refused-auth-logs-in.md)
- [A reload took a certificate that no client accepts](reload-takes-a-certificate-that-no-client-accepts.md)
- [A removed node's key still got all data](removed-node-keeps-its-key.md)
- [A removed user went on reading, by taking its replies slowly](removed-user-reads-on-by-reading-slowly.md)
- [After a restart, keys that `FLUSHALL` had deleted stayed in the files and in backups](restart-keeps-flushed-keys-in-backups.md)
- [A restored cluster forgot all but the latest removed names](restore-forgets-removed-names.md)
- [A slow transaction holds up writes to another user's key that it reads](slow-transaction-holds-a-key-it-reads.md)
- [Users who together could shut out another](small-admitted.md)
- [Edges guessed a rotated password for a minute, and raised an alert](rotated-password-is-retried-by-edges.md)
- [A node with the least allowed `--memory` did not get back into service while a modest write load lasted](smallest-node-stays-behind.md)
- [The status page sent its viewer's password to a removed node](status-page-sends-password-to-removed-node.md)
- [`perch status` sent its password to a removed node](status-sends-password-to-a-removed-node.md)
- [Connections that never logged in filled the edge](strangers-fill-the-edge.md)
- [One stuck subscriber got all of a node's subscribers closed](stuck-subscriber-closes-all-subscribers.md)
- [`perch user` altered a prefix that was not UTF-8](user-prefix-is-altered.md)
- [XADD forged an entry's user and effects](xadd-forges-user-and-effects.md)

## Imports, backups and restores

- [An import took the header `key,value` for a title](key-value-header-is-taken-for-a-title.md)
- [With `--accept-gap`, an undo left the keys that a deploy's TTL had ended](undo-with-a-gap-leaves-expired-keys-lost.md)
- [`perch check` passed a file with which the node did not start](check-passes-a-file-that-stops-the-node.md)
- [A repeated restore left out the readers with shares](repeated-restore-leaves-out-readers-with-shares.md)
- [A restore into shares needed three times the data, and let go of its hold](restore-into-shares-needs-thrice-the-data.md)
- [`perch backup folder` ignored a folder's own log, and could refuse good folders](backup-of-folders-ignores-their-later-entries.md)
- [An empty `--undo` ran a plain import over every later write](empty-flag-passes-for-none.md)
- [An import with `--mirror` deleted what its source evicted](mirror-deletes-what-its-source-evicts.md)
- [An export with a long prefix stalled its import, and could not be mirrored](long-prefix-stalls-an-import.md)
- [An import ignored a header that had the key second](import-ignores-a-header-with-the-key-second.md)
- [With shares, one script spoiled every later backup](large-record-spoils-every-backup.md)
- [`perch backup --salvage` always failed with shares, once the majority was lost](salvage-fails-with-shares.md)
- [An undo took away later writes, or left damage, and mostly exited 0](undo-writes-without-proof.md)
- [`perch backup folder` refused good folders after any forced recovery, and did not say which to use](backup-folder-across-eras.md)
- [`perch backup folder` found that a log had lost synced writes, and said nothing](backup-folder-hides-cut-log.md)
- [A backup lacked writes that were acknowledged before it began](backup-misses-acknowledged-writes.md)
- [`perch backup folder` could not use a sound log beside a damaged state](backup-of-folders-cannot-use-a-log-beside-a-damaged-state.md)
- [`perch backup folder` left out its warning of missing voters](backup-of-folders-miscounts-whole-voters.md)
- [A backup of all folders took an old side's data](backup-of-folders-takes-the-old-side.md)
- [A backup from folders did not say that it might lack acknowledged writes](backup-of-too-few-folders-is-silent.md)
- [A crafted input passed for the one that an import had begun](crafted-import-passes-for-unchanged.md)
- [A CSV import dropped carriage returns, and reported success](csv-import-drops-carriage-returns.md)
- [A decimal comma made a size ten times larger](decimal-comma-makes-a-size-ten-times-larger.md)
- [An empty file passed for the only full backup](emptied-backup-object-raises-no-alert.md)
- [An import that failed destroyed the collection that Perch had](failed-import-destroys-what-perch-had.md)
- [`FENCE` replied while the writes that it had let through were yet to take effect](fence-outruns-its-writes.md)
- [Heavy writes stopped the backup of the log](heavy-writes-stop-the-backup-of-the-log.md)
- [An import dropped a collection whose deadline was the last possible](import-drops-a-collection-with-the-last-deadline.md)
- [An import made its source evict keys](import-evicts-keys-from-its-source.md)
- [An import reported success with wrong keys, because a restore gave its fence number out again](import-fence-reused-after-restore.md)
- [The guide to `perch import` promised two things after a restore](import-guide-contradicts-itself.md)
- [An import held twice its source in memory](import-holds-its-source-in-memory.md)
- [`perch import` took a misspelt region without a word](import-ignores-unknown-region.md)
- [`perch import` stored wrong keys from ordinary files](import-misreads-files.md)
- [An import took one shard of a Redis Cluster for the whole](import-misses-cluster-shards-without-info.md)
- [An import reported success with a value from a line that was no longer in its input](import-resumed-past-a-changed-line.md)
- [An import shortened lifetimes by as long as its source stalled](import-shortens-ttls-when-source-stalls.md)
- [An import skipped keys, and reported success, when its source restarted](import-skips-keys-when-source-restarts.md)
- [An import stored a cut line, and reported success, when its file shrank](import-stores-a-cut-line-when-its-file-shrinks.md)
- [An import stored headers as keys, and merged two keys into one](import-stores-headers-and-merges-keys.md)
- [An import took a lost reply for success](import-takes-a-lost-reply-for-success.md)
- [An import succeeded with elements missing from the middle of a list](import-tears-a-list-of-steady-length.md)
- [An import from a cut-off replica reported success](import-trusts-a-cut-off-replica.md)
- [An import from a machine with a slow clock dropped keys](import-with-a-slow-clock-drops-keys.md)
- [Large uploads failed at Google's endpoint, and a cut one passed for whole](large-uploads-fail-or-are-cut.md)
- [One late segment blocked restores from every later full backup](late-segment-blocks-every-restore.md)
- [Many takeovers during an outage of the backups left a gap](leader-changes-in-an-outage-leave-a-gap.md)
- [A log beside a damaged snapshot passed for all that its node had](log-passes-for-a-damaged-snapshot.md)
- [A good copy of a damaged object was refused if it kept its date](mended-backup-object-stays-condemned.md)
- [One voter that could not reach a renewed location stopped all backups](one-unreachable-voter-stops-all-backups.md)
- [A reader that became a voter during an outage of the backups kept no log for them](promoted-reader-keeps-no-log.md)
- [A rebuilt voter left a gap that others could fill](rebuilt-voter-makes-a-gap-that-others-could-fill.md)
- [A second import from Redis was undone by the first](redis-import-rerun-is-undone-by-first-run.md)
- [A backup folder that was mounted again had a gap, and the status showed none](remounted-backup-folder-leaves-a-gap.md)
- [A removed administrator still got the rest of a backup](removed-admin-finishes-a-backup.md)
- [A restore that was repeated at once could find a node still busy with the first](repeated-restore-finds-a-node-busy.md)
- [A restore could take emptied members of a cluster that holds no leases just then](restore-beside-a-cluster-without-leases.md)
- [A restore kept the token of a script that it left out](restore-keeps-the-token-of-a-script-it-left-out.md)
- [`perch restore` failed if the cluster file had more than about 200 nodes](restore-refuses-large-cluster.md)
- [A restore took a forged scheduled backup](restore-takes-a-forged-backup.md)
- [A restore to a time dropped a write that the keeper took as it woke](restore-to-a-time-drops-a-woken-keepers-write.md)
- [A restore to a time dropped a write that was acknowledged before it](restore-to-a-time-drops-earlier-writes.md)
- [A restore to a time dropped acknowledged writes just after a node's pause](restore-to-a-time-drops-writes-after-a-pause.md)
- [A restore to a time kept a later FLUSHALL that had no date](restore-to-a-time-keeps-an-undated-flushall.md)
- [A restore to a time kept later writes](restore-to-a-time-keeps-later-writes.md)
- [A restore to a time looked at only 10,000 dates of an undated full backup](restore-to-a-time-reads-too-few-dates.md)
- [With a voter down, a restore to a time trusted the keeper's wrong clock](restore-to-a-time-trusts-the-keepers-clock.md)
- [A restore to a time in the half minute after a node stopped was refused](stopped-voter-refuses-restores-to-a-time.md)
- [After restarts, a restore to a time forgot a slow clock](restore-to-a-time-forgets-a-slow-clock.md)
- [Pruning deleted what a long restore was about to read](pruning-deletes-what-a-restore-needs.md)
- [A restore to a time took an unmeasured skew for none](restore-to-a-time-trusts-dates-after-a-keepers-restart.md)
- [`perch backup --salvage` could copy the side that a forced recovery had left out](salvage-ignores-eras.md)
- [A second import kept a key that the source had deleted](second-import-keeps-a-deleted-key.md)
- [`perch backup folder --skip-log` dropped the good logs with the damaged one](skip-log-drops-good-logs.md)
- [`perch backup folder --skip-log` refused a good state beside a snapshot that had just begun](skip-log-refuses-a-good-state.md)
- [A slow import put the source's TTL on a value that was written after it](slow-import-puts-a-ttl-on-a-later-write.md)
- [After a refused restore, a staged backup kept an emptied node out for two minutes](staged-backup-holds-up-a-rejoin.md)
- [One stalled reply from S3 hung a restore, or ended all pruning](stalled-s3-reply-hangs-restore-and-pruning.md)
- [Two voters passed a failing full backup back and forth](two-voters-pass-a-failing-full-backup-back-and-forth.md)
- [A node without the shared volume kept backups of its own](unmounted-node-keeps-backups-of-its-own.md)
- [An object that could not be read was never mended](unreadable-backup-object-is-never-mended.md)
- [After an upgrade from c49dba51, no signed full backup was taken](upgrade-takes-no-signed-backup.md)

## Tests and checkers

- [Tests failed by chance](flaky-tests.md)
- [The README's tests took 16 GB of memory](readme-tests-take-16-gb-of-memory.md)
- [The simulator excused more stale reads than the documents admit](simulator-excuses-clocks.md)
- [`perch verify` could pass a voter whose log lacked the last entries](verify-passes-a-short-log.md)
- [Tests had been eased after they failed](weakened-tests.md)
- [Discarded input counted as a read, in a data race](discarded-input-redates-commands.md)

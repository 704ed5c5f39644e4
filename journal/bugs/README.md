# Bugs

Each page is one bug: how it showed, its cause, the fix, the test and the attempts that failed. Its third line gives its status.
A title states the bug as it was found. For the open ones, [the known issues](../../docs/known-issues.md) say what is left.

## Open

- [With other links cut, a pause of the leader stops writes for over a second](detour-through-the-paused-leader.md)
- [Tests failed by chance](flaky-tests.md)
- [A flood of TLS hellos can evict a caller at the same address](hellos-evict-a-caller.md)
- [One large value holds up its node's writes for over a second](large-value-breaks-promise-5.md)
- [Some answers come late](late-answers.md)
- [Lopsided links pass for a bad clock](lopsided-links-pass-for-bad-clocks.md)
- [Writes of many keys take leases from nodes that are short of processors](many-keys-take-leases.md)
- [An old disk that has gone on alone is not always stopped when it meets the cluster](old-side-is-not-always-stopped.md)
- [On narrow links, one pause stopped all writes for minutes](one-pause-stops-writes-for-minutes.md)
- [One rule for closing connections costs some clients what the farewell gave them](one-rule-for-closing-costs-some-clients.md)
- [On links that lose packets, a takeover can take over a second](packet-loss-breaks-promise-5.md)
- [A node that restarts with less memory loaded every token](restart-loads-every-token.md)
- [A backup that has just turned slow still takes over](slow-backup-takes-over.md)
- [With a second sick voter, writes take over a second to resume](takeover-with-a-second-sick-voter.md)

## Recovery, old disks and forks

- [`perch recover` cannot warn of a replaced voter whose folder is an earlier release's](earlier-folder-hides-a-replacement.md)
- [Recoveries that failed could fork the log, or lose a later write](failed-recoveries-fork-the-log.md)
- [A recovery on an old disk could lose a write even if it failed](failed-recovery-on-an-old-disk.md)
- [A node whose log had forked was taken back, and answered from it for good](forked-node-serves-for-ever.md)
- [A recovery of former voters made the running majority set its data aside](former-voters-replace-a-running-majority.md)
- [A second recovery on an old disk can give one era two logs](late-consent-forks-an-era.md)
- [An order to recover that was held up could start a recovery long afterwards](late-order-to-recover.md)
- [Late promises of dead incarnations counted in a restart, and forked the log](late-promises-undo-a-write.md)
- [The example of a log consumer skipped writes after a forced recovery](log-consumer-misses-a-recovery.md)
- [Logs could not be compared after 64 changes of leader, or across an upgrade](logs-cannot-be-compared.md)
- [`perch recover` did not warn of a replaced voter whose `data/PROCESSES` was missing](missing-processes-file-hides-a-replacement.md)
- [A node that got another result from the same log went on answering](no-node-notices-a-fork.md)
- [Old disks that have gone on alone are not always the side that stops](old-disks-go-on-alone.md)
- [An old disk from a smaller cluster forked it](one-voter-disk-forks-cluster.md)
- [A recovery failed each time that a voter heard of it from a third node](recovery-heard-at-second-hand.md)
- [A forced recovery may not bring service back on narrow links](recovery-never-ends-on-a-narrow-link-and-a-slow-disk.md)
- [A forced recovery was slow if a link needed seconds for one voter's tail](recovery-on-a-narrow-link.md)
- [A forced recovery can end a dispute in favour of the altered data](recovery-settles-a-dispute.md)
- [A voter that alone has seen its removal chosen could strand a recovery](removed-voter-strands-a-recovery.md)
- [A replaced voter that still ran could fork the log in a recovery](replaced-voter-still-consents.md)
- [A recovery on good disks lost writes that were acknowledged after an earlier recovery](second-recovery-loses-new-writes.md)
- [Recoveries stranded good disks](two-good-disks-stranded.md)
- [Five voters lost acknowledged writes when two came back with old disks](two-old-disks-lose-writes.md)
- [A leader that woke from a freeze made the running cluster set its data aside](woken-leader-wipes-running-majority.md)
- [One transaction took effect on some nodes and not on others](work-charge-forks-replicas.md)

## Restarts and changes of members

- [`perch member add` succeeded before the disks had the new voter](add-returns-before-it-is-saved.md)
- [A dead process's late messages hid the process that had replaced it](dead-process-hides-its-successor.md)
- [A voter that moves back to a former address is never reached](former-address-blocks-a-restart.md)
- [An init or a restore that raced an emptied node's start formed a second cluster](init-races-an-emptied-node.md)
- [An upgraded folder passed for an earlier release's for seconds after its node had joined](joined-but-history-unsaved.md)
- [`perch member` put a majority of the voters in one region, and nothing warned](member-puts-majority-in-one-region.md)
- [The guide left a moved voter with a certificate for its old host](moved-voter-keeps-its-certificate.md)
- [`perch member remove` gave up on a leader that had just begun](new-leader-cannot-be-removed.md)
- [After a name was added again elsewhere, a restart with the old file left a healthy majority unable to serve](old-address-stops-majority.md)
- [A reader that the cluster file puts in a distant region stayed without a lease](reader-in-the-wrong-region.md)
- [`perch member remove` succeeded before the voters had saved the removal](remove-returns-before-it-is-saved.md)
- [A restore could take an emptied member, if the new file gave it another name](renamed-node-ignores-callers.md)
- [A voter that was replaced under its name, but still ran, let another node read stale data](replaced-voter-still-grants.md)
- [A restart or a recovery stalled if one link carried reports but not the log](restart-stalls-on-one-bad-link.md)
- [With one voter of three down, a restart of another stops the cluster](restart-with-a-voter-down-stops-all.md)
- [Without DNS, a cut of 2 s stopped the cluster](short-cut-without-dns-stops-the-cluster.md)
- [A cluster file with voters that do not run holds up a restart](stale-file-holds-up-a-restart.md)
- [A node that was replaced under its name, while it still ran, gave stale reads](two-processes-one-name.md)

## Disks and upgrades

- [One start of a voter hid that its log had lost synced writes](a-start-hides-a-cut-log.md)
- [A node that found damage while it was stopping forgot the SIGTERM, and went on running](damage-cancels-sigterm.md)
- [Damage to a crashed node's newest writes passed for a torn write](damaged-log-passes-for-torn.md)
- [A user's key made a manifest that a full disk had cut short count as damaged](key-makes-a-torn-manifest-damage.md)
- [Going back to an older release dropped writes without a word](older-release-opens-newer-folder.md)
- [Keys that are deleted during a snapshot may not give their room back](snapshot-keeps-deleted-data.md)
- [A sole voter served although it knew that its log had lost writes](sole-voter-serves-a-cut-log.md)
- [A block that could not be read put a node in a crash loop that only an operator ended](unreadable-block-loops-for-ever.md)
- [After an upgrade, a transaction that the first release refused took effect](upgrade-replays-mset-differently.md)
- [After a crash, a user's old value could be replayed as a write to any key](value-is-replayed-as-a-batch.md)

## Commands and their answers

- [`KEYS` and `GET` saw two writes in opposite orders](keys-contradicts-get.md)
- [A write that stated tick n took effect after `LASTTICK` had said n + 30](lasttick-outruns-its-writes.md)
- [Writes became visible in another order than the log's](log-order-release.md)
- [A used ONCE token did not stop a FENCE](once-fence.md)
- [A transaction with too large a reply took effect](oversized-step-does-not-stop-transaction.md)
- [A plain read could get an error that is meant for writes](read-gets-a-writes-error.md)
- [`REPLYLOST` could stand for a write that had failed](replylost-hides-an-error.md)
- [Three refusals did not say what had happened](unclear-refusals.md)
- [A read of very many keys got a final error, but only on some ways](wide-read-gets-a-final-error.md)

## Clocks and expiry

- [Two readers whose clocks erred in opposite ways gave stale reads, and said that all was well](clocks-50ms-from-true-time.md)
- [A time daemon that slewed the clock could make a read stale](fast-slew.md)
- [An old proof against a peer's clock can make a good clock count as bad](old-proof-blames-a-good-clock.md)
- [A clock that was known to be bad was trusted again when its links turned slow](slow-links-clear-a-bad-clock.md)
- [Steady writes outran expiry, ever further](steady-writes-outrun-expiry.md)
- [A minority of wrong clocks could end keys early](wrong-minority-ends-keys.md)

## Takeovers and stalls

- [A cut that leaked a few messages passed for a record of freezes](a-cut-passes-for-freezes.md)
- [A bare majority that went round a link changed ballots for ever](bare-majority-changes-ballots-for-ever.md)
- [Both ends of a dead link kept detours that led nowhere](blind-detours.md)
- [One stalled log and a clean restart stopped the cluster](blocked-log-freezes-the-node.md)
- [A deaf voter that went round a link kept a leader that had no majority](deaf-voter-on-a-detour-keeps-the-leader.md)
- [When all delays tripled at once, a needless takeover could time writes out](delay-step-costs-a-takeover.md)
- [A survey that came late undid the ranking of backups](late-survey-splits-takeover.md)
- [A leader whose log reached too few voters was never replaced](leader-without-a-majority-is-kept.md)
- [One node whose messages came seconds late made every write fail](one-late-node-stops-all-writes.md)
- [A reader that changed its feed in a takeover held up writes for a round trip](reader-turns-to-a-far-feed.md)
- [Readers kept a deaf leader as their feed, and their writes all failed](readers-keep-a-deaf-leader.md)
- [With a cut link and a second bad one, a leader that serves no majority is kept for too long](relay-keeps-a-leader-without-a-majority.md)
- [Receiving again a write that named one key many times took quadratic time](repeated-key-stalls-a-takeover.md)
- [A healthy voter's writes failed for as long as its way to a sick leader was bad](sick-leader-shuts-out-a-voter.md)
- [One slow disk stopped every region's writes](slow-disk-stalls-every-write.md)
- [A takeover took 2 s when the first backup was down](takeover-is-cold-when-backup-is-down.md)
- [Two sick voters passed the lead back and forth](two-sick-voters-pass-the-lead-for-ever.md)
- [Two sick voters of five could still stop all writes](two-sick-voters-still-stall-writes.md)
- [A voter that needs two relays to reach the leader takes no writes](voter-two-relays-from-the-leader.md)
- [A leader that woke got its lease back while far behind](woken-leader-stalls-writes-again.md)

## Clients and Sentinel

- [A clean stop made go-redis apply a write twice](clean-stop-repeats-pipeline.md)
- [A node that came back from a cut named new masters for healthy regions](cut-off-sentinel-moves-a-healthy-master.md)
- [A sentinel that is cut off keeps its clients at a master that then fails](cut-off-sentinel-names-a-dead-master.md)
- [With the documented settings, a failed WATCH failed the transaction of the connection's next borrower](failed-watch-stays-in-a-pool.md)
- [A farewell that was meant for go-redis crashed other clients](farewell-crashes-other-clients.md)
- [A cluster's first Sentinel client could apply a write twice](first-sentinel-client-is-not-handed-over.md)
- [The Go client could not finish a long SCAN in a region of two nodes](go-client-cannot-finish-scan.md)
- [Over TLS, the Go client timed out on a long reply](go-client-chokes-on-a-long-reply.md)
- [The Go client waited for a frozen region until its time-out](go-client-runs-out-of-hedges.md)
- [With the documented settings, a failed WATCH of go-redis failed the transaction of the connection's next borrower](go-redis-keeps-a-failed-watch.md)
- [With the documented settings, go-redis never left the sentinel of a frozen node](go-redis-stays-with-a-frozen-sentinel.md)
- [A clean stop or a handover made ioredis and node-redis run a transaction without its watch](handover-drops-a-watch.md)
- [A handover fails commands of plain go-redis clients](handover-fails-plain-clients.md)
- [A sentinel that had been cut off corrected its guess with no handover](healed-sentinel-corrects-its-guess.md)
- [With the documented settings, a transaction made ioredis return another key's value](ioredis-multi-shifts-replies.md)
- [A late packet from a sentinel made go-redis apply writes twice](late-news-repeats-go-redis-writes.md)
- [A refusal made a stock client resend a pipeline of which a late part had run](late-packet-repeats-pipeline.md)
- [When a lost majority returned, sentinels sent clients from node to node with no handover](lost-majority-shuffles-masters.md)
- [A master that could hear but not send was replaced while it had writes in flight](mute-master-loses-its-writers.md)
- [With the documented settings, node-redis applied writes twice when its node crashed](node-redis-resends-writes.md)
- [With the documented settings, one clean stop could make node-redis's `use` hang for good](node-redis-use-hangs-after-a-stop.md)
- [With the documented settings, node-redis waited without end for a frozen node that it had just dialled](node-redis-waits-for-a-frozen-node.md)
- [With the documented settings, a short freeze or a clean stop failed transactions of reads](read-transactions-fail-in-a-freeze.md)
- [With the documented settings, redis-py ran a watched transaction twice when its master froze](redis-py-repeats-watched-exec.md)
- [A removed node that ran again named itself master of every region](removed-node-names-itself-master.md)
- [With the documented settings, node-redis could reset a connection before its WATCH had been sent](reset-overtakes-a-watch.md)
- [A flood of questions at a sentinel port could take a node's lease](sentinel-flood-takes-a-lease.md)
- [A region whose only node was removed lost its Sentinel service](sentinel-forgets-a-region.md)
- [With the documented settings, one slow read stopped every read of ioredis](slow-read-stops-ioredis.md)
- [After lapsed leases, three stock clients failed reads or stayed in another region](stock-readers-after-lapses.md)
- [With the documented settings, a short freeze failed reads in go-redis and node-redis](stock-reads-fail-in-a-freeze.md)

## Users, security and overload

- [A user confined to one prefix could tell when another's key was written](collision-shows-writes.md)
- [A user with a crafted key could stall other users' writes for seconds](collision-stalls-writes.md)
- [Every user of the machine could read the data, if the data folder existed with mode 0755](data-files-readable-by-others.md)
- [One user's flood could outrun one very slow disk](flood-outruns-one-slow-disk.md)
- [A flood of writes that store nothing crowded out a modest user](futile-writes-crowd-out-a-light-user.md)
- [Hanging up behind pipelined WATCHes flooded the log](hung-up-watches-flood-the-log.md)
- [A user who hangs up behind pipelines of writes floods a node](hung-up-writes-flood-a-node.md)
- [A loopback address with a zone made a node listen on every interface, without passwords](loopback-with-zone-listens-everywhere.md)
- [Idle connections could stop a node with a low limit on open files](low-limit-on-open-files.md)
- [With Multipath TCP allowed, the limit on unsent replies did nothing](mptcp-drops-the-limit-on-unsent-replies.md)
- [An idle cluster refuses most of one long pipeline](one-pipeline-is-mostly-refused.md)
- [One user could fill every disk, and no node could start again](one-user-fills-every-disk.md)
- [One user left another too few connections](one-user-leaves-too-few-connections.md)
- [A user who administered one prefix could grow the roster without bound](prefix-admin-kills-cluster.md)
- [A login that was answered with an error still changed the user](refused-auth-logs-in.md)
- [A removed node's key still got all data](removed-node-keeps-its-key.md)
- [A slow transaction holds up writes to another user's key that it reads](slow-transaction-holds-a-key-it-reads.md)
- [Users who together could shut out another](small-admitted.md)
- [A node with the least allowed `--memory` did not get back into service while a modest write load lasted](smallest-node-stays-behind.md)
- [`perch user` altered a prefix that was not UTF-8](user-prefix-is-altered.md)

## Imports, backups and restores

- [`perch backup folder` refused good folders after any forced recovery, and did not say which to use](backup-folder-across-eras.md)
- [`perch backup folder` found that a log had lost synced writes, and said nothing](backup-folder-hides-cut-log.md)
- [`FENCE` replied while the writes that it had let through were yet to take effect](fence-outruns-its-writes.md)
- [An import reported success with wrong keys, because a restore gave its fence number out again](import-fence-reused-after-restore.md)
- [The guide to `perch import` promised two things after a restore](import-guide-contradicts-itself.md)
- [`perch import` took a misspelt region without a word](import-ignores-unknown-region.md)
- [`perch import` stored wrong keys from ordinary files](import-misreads-files.md)
- [An import reported success with a value from a line that was no longer in its input](import-resumed-past-a-changed-line.md)
- [A restore that was repeated at once could find a node still busy with the first](repeated-restore-finds-a-node-busy.md)
- [A restore could take emptied members of a cluster that holds no leases just then](restore-beside-a-cluster-without-leases.md)
- [`perch restore` failed if the cluster file had more than about 200 nodes](restore-refuses-large-cluster.md)
- [`perch backup --salvage` could copy the side that a forced recovery had left out](salvage-ignores-eras.md)
- [`perch backup folder --skip-log` dropped the good logs with the damaged one](skip-log-drops-good-logs.md)
- [`perch backup folder --skip-log` refused a good state beside a snapshot that had just begun](skip-log-refuses-a-good-state.md)
- [After a refused restore, a staged backup kept an emptied node out for two minutes](staged-backup-holds-up-a-rejoin.md)

## Tests and checkers

- [The simulator excused more stale reads than the documents admit](simulator-excuses-clocks.md)
- [`perch verify` could pass a voter whose log lacked the last entries](verify-passes-a-short-log.md)
- [Tests had been eased after they failed](weakened-tests.md)

# Prometheus rules for Perch. They take the nodes of one cluster to be one job whose
# name starts with "perch". docs/operations.md says what to do about each alert.
groups:
  - name: perch
    rules:
      - alert: PerchNoLeader
        expr: max by (job) (perch_is_leader) == 0
        for: 15s
        labels: {severity: page}
        annotations: {summary: "No node of {{ $labels.job }} orders writes."}

      - alert: PerchHalfDown
        expr: avg by (job) (up{job=~"perch.*"}) <= 0.5
        for: 30s
        labels: {severity: page}
        annotations: {summary: "At least half the nodes of {{ $labels.job }} are down."}

      - alert: PerchNoVoterToSpare
        expr: |
          sum by (job) (perch_is_voter * perch_ready) <= floor(max by (job) (perch_voters) / 2) + 1
            and max by (job) (perch_voters) >= 3
        for: 2m
        labels: {severity: page}
        annotations: {summary: "The loss of one more voter would stop {{ $labels.job }}."}

      - alert: PerchWritesFailing
        expr: |
          sum by (job, instance) (rate(perch_writes_total{outcome!="acknowledged"}[2m]))
            > 0.01 * sum by (job, instance) (rate(perch_writes_total[2m]))
        for: 3m
        labels: {severity: page}
        annotations: {summary: "Over 1% of the writes at {{ $labels.instance }} are refused or unknown."}

      - alert: PerchReadsRefused
        expr: |
          sum by (job, instance) (rate(perch_reads_total{path="refused"}[2m]))
            > 0.01 * sum by (job, instance) (rate(perch_reads_total[2m]))
        for: 3m
        labels: {severity: page}
        annotations: {summary: "Over 1% of the reads at {{ $labels.instance }} are refused."}

      - alert: PerchDiskFull
        expr: perch_disk_free_bytes < perch_disk_headroom_bytes
        for: 1m
        labels: {severity: page}
        annotations: {summary: "The disk of {{ $labels.instance }} is nearly full."}

      - alert: PerchConsumerBehind
        expr: |
          max by (job, stream, group) (perch_group_lag_bytes) > on (job) group_left min by (job) (perch_stream_max_held_bytes > 0) / 2
            or max by (job, stream, group) (perch_group_lag_seconds) > on (job) group_left min by (job) (perch_stream_max_age_seconds > 0) / 2
            or max by (job, stream, group) (perch_group_lag_seconds) > 3600
        for: 1m
        labels: {severity: ticket}
        annotations: {summary: "The group {{ $labels.group }} of {{ $labels.stream }} is an hour behind, or needs half of what can be kept for it."}

      - alert: PerchConsumerLost
        expr: max by (job, stream, group) (perch_group_lost) == 1
        labels: {severity: page}
        annotations: {summary: "Entries that the group {{ $labels.group }} of {{ $labels.stream }} had not read are trimmed."}

      - alert: PerchFork
        expr: max by (job, instance) (perch_peer_differs) == 1 or max by (job, instance) (perch_set_aside_forks) > 0
        for: 30s
        labels: {severity: page}
        annotations: {summary: "The data of {{ $labels.instance }} differs from that of another node, or did until it was set aside."}

      - alert: PerchBadClock
        expr: perch_bad_clock == 1
        for: 1m
        labels: {severity: page}
        annotations: {summary: "The clock of {{ $labels.instance }} is outside its bound."}

      - alert: PerchNoClockBound
        expr: perch_clock_bounded{source="daemon"} == 0
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "The time daemon of {{ $labels.instance }} gives no bound, so reads there are slower."}

      - alert: PerchInputContradicted
        expr: perch_inputs_contradicted == 1
        labels: {severity: page}
        annotations: {summary: "Writes have gone by other old values than {{ $labels.instance }} had."}

      - alert: PerchTimeInDoubt
        expr: perch_time_in_doubt == 1 and perch_has_leader == 1
        for: 1m
        labels: {severity: page}
        annotations: {summary: "The voters' clocks that {{ $labels.instance }} hears disagree or have stepped, so it gives no key a lifetime."}

      - alert: PerchNodeDown
        expr: up{job=~"perch.*"} == 0
        for: 2m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} does not answer."}

      - alert: PerchNodeNotReady
        expr: perch_ready == 0
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} runs, but holds no lease or has not caught up."}

      - alert: PerchStillDrained
        expr: perch_drained == 1
        for: 1d
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} has been drained for a day."}

      - alert: PerchLinkDown
        expr: perch_peer_silent == 1 or perch_peer_detoured == 1
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} does not reach {{ $labels.peer }} directly."}

      - alert: PerchUDPBlocked
        expr: perch_peer_udp_blocked == 1
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "Only TCP gets from {{ $labels.instance }} to {{ $labels.peer }}, so lost packets delay writes."}

      - alert: PerchLeaderFlapping
        expr: max by (job) (increase(perch_ballots_total[15m])) > 10
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.job }} keeps replacing its leader."}

      - alert: PerchLeaseFlapping
        expr: increase(perch_lease_lapses_total[15m]) > 5
        labels: {severity: ticket}
        annotations: {summary: "The lease of {{ $labels.instance }} keeps running out."}

      - alert: PerchSlowWrites
        expr: histogram_quantile(0.99, rate(perch_write_seconds_bucket[5m])) > 1
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "1% of the writes at {{ $labels.instance }} take over a second."}

      - alert: PerchSlowDisk
        expr: rate(perch_disk_save_seconds_total[5m]) / rate(perch_disk_saves_total[5m]) > 0.05
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "A sync at {{ $labels.instance }} takes over 50 ms on average."}

      - alert: PerchDiskFilling
        expr: perch_disk_free_bytes < perch_disk_headroom_bytes + perch_disk_bytes / 2
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "The disk of {{ $labels.instance }} will be full before its data has grown by half."}

      - alert: PerchDataSetAside
        expr: perch_set_aside_folders > 0
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} has set data aside, and keeps it until you remove it."}

      - alert: PerchDataOutgrewMemory
        expr: perch_table_complete == 0
        for: 1h
        labels: {severity: ticket}
        annotations: {summary: "Some reads at {{ $labels.instance }} go to the disk."}

      - alert: PerchClientsRejected
        expr: increase(perch_clients_rejected_total[10m]) > 0
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} has turned connections away."}

      - alert: PerchFailedLogins
        expr: increase(perch_failed_logins_total[10m]) > 100
        labels: {severity: ticket}
        annotations: {summary: "Clients of {{ $labels.instance }} keep giving wrong passwords."}

      - alert: PerchFilesDiffer
        expr: count by (job, part) (count by (job, part, digest) (perch_file_info)) > 1
        for: 30m
        labels: {severity: ticket}
        annotations: {summary: "The nodes of {{ $labels.job }} differ in their {{ $labels.part }}."}

      - alert: PerchFilesNotInForce
        expr: perch_files_in_force == 0
        for: 30m
        labels: {severity: ticket}
        annotations: {summary: "The cluster file or the certificates of {{ $labels.instance }} are bad, or have changed and are not in force."}

      - alert: PerchBackupFailing
        expr: max by (job) (perch_backup_failing) == 1
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "Scheduled backups of {{ $labels.job }} are failing."}

      - alert: PerchBackupOverdue
        expr: avg by (job) (perch_backup_overdue) >= 0.5
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "The backups of {{ $labels.job }} are overdue."}

      - alert: PerchBackupIncomplete
        expr: max by (job) (perch_backup_incomplete) == 1
        labels: {severity: ticket}
        annotations: {summary: "Some of the backups of {{ $labels.job }} have been lost or damaged."}

      - alert: PerchBackupMayLoseLog
        expr: max by (job) (perch_backup_may_lose_log) == 1
        for: 2m
        labels: {severity: page}
        annotations: {summary: "The backups of {{ $labels.job }} are behind, and a voter is running out of room for the log that they lack."}

      - alert: PerchBackupLocationsDiffer
        expr: max by (job) (perch_backup_location) > min by (job) (perch_backup_location > 0)
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "The nodes of {{ $labels.job }} keep backups in different locations."}

      - alert: PerchNoReplicaToSpare
        expr: |
          max by (job) (perch_share_replicas) <= floor(max by (job) (perch_voters) / 2) + 1
            and max by (job) (perch_share_replicas) < max by (job) (perch_voters)
        for: 2m
        labels: {severity: page}
        annotations: {summary: "Some keys of {{ $labels.job }} are on a bare majority of its replicas, or on fewer."}

      - alert: PerchReplicaLacksShare
        expr: min by (job) (perch_keepers_down) > 0
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "A voter of {{ $labels.job }} lacks a keeper, so its replica counts as failed."}

      - alert: PerchShareShortOfCopies
        expr: max by (job, region) (perch_share_copies) < 2
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "Some keys have fewer than two running copies in {{ $labels.region }} of {{ $labels.job }}."}

      - alert: PerchUpgradeUnfinished
        expr: max by (job) (perch_build_feature_level) > max by (job) (perch_feature_level)
        for: 14d
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.job }} has had a new release for two weeks, and its features are still off."}

      - alert: PerchCertificateAboutToExpire
        expr: perch_certificate_expiry_timestamp_seconds - time() < 3 * 86400
        labels: {severity: page}
        annotations: {summary: "The certificate of {{ $labels.instance }} expires within 3 days."}

      - alert: PerchCertificateExpiring
        expr: perch_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: ticket}
        annotations: {summary: "The certificate of {{ $labels.instance }} expires within 30 days."}

      # Scrape the edges under a job whose name does not start with "perch".
      - alert: PerchEdgeFailing
        expr: |
          perch_edge_ready == 0
            or rate(perch_edge_failures_total[2m]) > 0.01 * (rate(perch_edge_replies_total[2m]) + rate(perch_edge_cache_hits_total[2m]))
        for: 3m
        labels: {severity: page}
        annotations: {summary: "The edge at {{ $labels.instance }} has no node, or fails over 1% of its commands."}

      - alert: PerchEdgeSeedsGone
        expr: perch_edge_has_seed == 0 and perch_edge_ready == 1
        for: 30m
        labels: {severity: ticket}
        annotations: {summary: "The edge at {{ $labels.instance }} would find no node if it started again."}

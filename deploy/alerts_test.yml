# promtool test rules deploy/alerts_test.yml
rule_files: [alerts.yml]
tests:
  - name: a takeover wakes nobody, and a lasting loss of two voters in five does
    interval: 10s
    input_series:
      - {series: 'perch_is_leader{job="perch", instance="a"}', values: "1x5 0x60"}
      - {series: 'perch_is_leader{job="perch", instance="b"}', values: "0x6 1x40 0x20"}
      - {series: 'perch_voters{job="perch", instance="a"}', values: "5x70"}
      - {series: 'perch_is_voter{job="perch", instance="a"}', values: "1x70"}
      - {series: 'perch_is_voter{job="perch", instance="b"}', values: "1x70"}
      - {series: 'perch_is_voter{job="perch", instance="c"}', values: "1x70"}
      - {series: 'perch_is_voter{job="perch", instance="d"}', values: "1x70"}
      - {series: 'perch_is_voter{job="perch", instance="reader"}', values: "0x70"}
      - {series: 'perch_ready{job="perch", instance="a"}', values: "1x70"}
      - {series: 'perch_ready{job="perch", instance="b"}', values: "1x70"}
      - {series: 'perch_ready{job="perch", instance="c"}', values: "1x70"}
      - {series: 'perch_ready{job="perch", instance="d"}', values: "1x20 0x50"}
      - {series: 'perch_ready{job="perch", instance="reader"}', values: "1x70"}
    promql_expr_test:
      - {expr: 'ALERTS{alertstate="firing"}', eval_time: 1m, exp_samples: []}
      - {expr: 'ALERTS{alertstate="firing"}', eval_time: 3m, exp_samples: []}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 11m
        exp_samples:
          - {labels: '{alertname="PerchNoLeader"}', value: 1}
          - {labels: '{alertname="PerchNoVoterToSpare"}', value: 1}
          - {labels: '{alertname="PerchNodeNotReady"}', value: 1}

  - name: a second of failures wakes nobody, and a steady share does
    interval: 1m
    input_series:
      - {series: 'perch_writes_total{job="perch", instance="a", outcome="acknowledged"}', values: "0+6000x20"}
      - {series: 'perch_writes_total{job="perch", instance="a", outcome="unknown"}', values: "0x2 200x7 400+200x10"}
    promql_expr_test:
      - {expr: 'ALERTS{alertstate="firing"}', eval_time: 6m, exp_samples: []}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 18m
        exp_samples:
          - {labels: '{alertname="PerchWritesFailing"}', value: 1}

  - name: a fork wakes somebody, whether it lasts or a node has set its data aside
    interval: 10s
    input_series:
      - {series: 'perch_peer_differs{job="perch", instance="a", peer="b"}', values: "0x6 1x20"}
      - {series: 'perch_set_aside_forks{job="perch", instance="c"}', values: "0x6 1x20"}
    promql_expr_test:
      - {expr: 'ALERTS{alertstate="firing"}', eval_time: 1m, exp_samples: []}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 3m
        exp_samples:
          - {labels: '{alertname="PerchFork"}', value: 2}

  - name: a disk that fills brings a ticket first, and then a page
    interval: 1m
    input_series:
      - {series: 'perch_disk_free_bytes{job="perch", instance="a"}', values: "900x5 400x15 90x5"}
      - {series: 'perch_disk_headroom_bytes{job="perch", instance="a"}', values: "100x30"}
      - {series: 'perch_disk_bytes{job="perch", instance="a"}', values: "1000x30"}
    promql_expr_test:
      - {expr: 'ALERTS{alertstate="firing"}', eval_time: 5m, exp_samples: []}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="PerchDiskFilling"}', value: 1}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 25m
        exp_samples:
          - {labels: '{alertname="PerchDiskFilling"}', value: 1}
          - {labels: '{alertname="PerchDiskFull"}', value: 1}

  - name: files that are being rolled out wake nobody, and lasting trouble brings tickets
    interval: 1m
    input_series:
      - {series: 'perch_file_info{job="perch", instance="a", part="users", digest="new"}', values: "1x60"}
      - {series: 'perch_file_info{job="perch", instance="b", part="users", digest="old"}', values: "1x60"}
      - {series: 'perch_file_info{job="perch", instance="a", part="settings", digest="same"}', values: "1x60"}
      - {series: 'perch_file_info{job="perch", instance="b", part="settings", digest="same"}', values: "1x60"}
      - {series: 'perch_files_in_force{job="perch", instance="a"}', values: "1x60"}
      - {series: 'perch_files_in_force{job="perch", instance="b"}', values: "0x60"}
      - {series: 'perch_peer_udp_blocked{job="perch", instance="a", peer="b"}', values: "1x60"}
      - {series: 'perch_peer_udp_blocked{job="perch", instance="b", peer="a"}', values: "1x3 0x57"}
    promql_expr_test:
      - {expr: 'ALERTS{alertstate="firing"}', eval_time: 9m, exp_samples: []}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 40m
        exp_samples:
          - {labels: '{alertname="PerchFilesDiffer"}', value: 1}
          - {labels: '{alertname="PerchFilesNotInForce"}', value: 1}
          - {labels: '{alertname="PerchUDPBlocked"}', value: 1}

  - name: a failure of the backups that moves from node to node
    interval: 1m
    input_series:
      - {series: 'perch_backup_failing{job="perch", instance="a"}', values: "1x3 0x3 1x3"}
      - {series: 'perch_backup_failing{job="perch", instance="b"}', values: "0x3 1x3 0x3"}
    promql_expr_test:
      - expr: count(ALERTS{alertstate="firing", alertname="PerchBackupFailing"})
        eval_time: 10m
        exp_samples:
          - {labels: '{}', value: 1}

  - name: one node is enough to tell of damaged backups, of a lack of room, and of a second location
    interval: 1m
    input_series:
      - {series: 'perch_backup_incomplete{job="perch", instance="a"}', values: "0x9 1x10"}
      - {series: 'perch_backup_may_lose_log{job="perch", instance="a"}', values: "0x9 1x10"}
      - {series: 'perch_backup_location{job="perch", instance="a"}', values: "7x20"}
      - {series: 'perch_backup_location{job="perch", instance="b"}', values: "0x9 8x10"}
    promql_expr_test:
      - expr: count(ALERTS{alertname=~"PerchBackup.*"})
        eval_time: 9m
        exp_samples: []
      - expr: count(ALERTS{alertstate="firing", alertname=~"PerchBackup.*"})
        eval_time: 18m
        exp_samples:
          - {labels: '{}', value: 3}

  - name: one node that cannot reach the backups is failing, and they are overdue once most nodes say so
    interval: 1m
    input_series:
      - {series: 'perch_backup_failing{job="perch", instance="a"}', values: "1x40"}
      - {series: 'perch_backup_overdue{job="perch", instance="a"}', values: "1x40"}
      - {series: 'perch_backup_overdue{job="perch", instance="b"}', values: "0x20 1x20"}
      - {series: 'perch_backup_overdue{job="perch", instance="c"}', values: "0x20 1x20"}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing", alertname=~"PerchBackup.*"})
        eval_time: 19m
        exp_samples:
          - {labels: '{alertname="PerchBackupFailing"}', value: 1}
      - expr: count by (alertname) (ALERTS{alertstate="firing", alertname=~"PerchBackup.*"})
        eval_time: 35m
        exp_samples:
          - {labels: '{alertname="PerchBackupFailing"}', value: 1}
          - {labels: '{alertname="PerchBackupOverdue"}', value: 1}

  - name: a share is short of copies only if every node of its region says so
    interval: 1m
    input_series:
      - {series: 'perch_share_copies{job="perch", instance="a", region="euw"}', values: "1x20"}
      - {series: 'perch_share_copies{job="perch", instance="b", region="euw"}', values: "2x9 1x10"}
      - {series: 'perch_share_copies{job="perch", instance="c", region="use"}', values: "2x20"}
    promql_expr_test:
      - expr: count(ALERTS{alertname="PerchShareShortOfCopies"})
        eval_time: 9m
        exp_samples: []
      - expr: count by (region) (ALERTS{alertstate="firing", alertname="PerchShareShortOfCopies"})
        eval_time: 18m
        exp_samples:
          - {labels: '{region="euw"}', value: 1}

  - name: an edge that is dark or failing pages, and one that has outlived its seeds makes a ticket
    interval: 1m
    input_series:
      - {series: 'perch_edge_ready{instance="dark"}', values: "0x40"}
      - {series: 'perch_edge_has_seed{instance="dark"}', values: "0x40"}
      - {series: 'perch_edge_ready{instance="orphan"}', values: "1x40"}
      - {series: 'perch_edge_has_seed{instance="orphan"}', values: "0x40"}
      - {series: 'perch_edge_failures_total{instance="orphan"}', values: "0+5x40"}
      - {series: 'perch_edge_replies_total{instance="orphan"}', values: "0+100x40"}
      - {series: 'perch_edge_cache_hits_total{instance="orphan"}', values: "0+1000x40"}
      - {series: 'perch_edge_failures_total{instance="failing"}', values: "0+5x40"}
      - {series: 'perch_edge_replies_total{instance="failing"}', values: "0+100x40"}
      - {series: 'perch_edge_cache_hits_total{instance="failing"}', values: "0x40"}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 35m
        exp_samples:
          - {labels: '{alertname="PerchEdgeFailing", instance="dark"}', value: 1}
          - {labels: '{alertname="PerchEdgeFailing", instance="failing"}', value: 1}
          - {labels: '{alertname="PerchEdgeSeedsGone", instance="orphan"}', value: 1}

  - name: a consumer that stops is noticed before it loses entries
    interval: 1m
    input_series:
      - {series: 'perch_stream_max_held_bytes{job="perch", instance="a"}', values: "1000x30"}
      - {series: 'perch_stream_max_age_seconds{job="perch", instance="a"}', values: "0x30"}
      - {series: 'perch_group_lag_bytes{job="perch", instance="a", stream="perch:log", group="g"}', values: "0+50x20"}
      - {series: 'perch_group_lag_seconds{job="perch", instance="a", stream="perch:log", group="g"}', values: "0+60x20"}
      - {series: 'perch_group_lost{job="perch", instance="a", stream="perch:log", group="g"}', values: "0x19 1"}
    promql_expr_test:
      - {expr: 'ALERTS{alertstate="firing"}', eval_time: 9m, exp_samples: []}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 13m
        exp_samples:
          - {labels: '{alertname="PerchConsumerBehind"}', value: 1}
      - expr: count by (alertname) (ALERTS{alertstate="firing", severity="page"})
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="PerchConsumerLost"}', value: 1}

  - name: a keeper of five replicas is a ticket, and a second with its share a page
    interval: 1m
    input_series:
      - {series: 'perch_voters{job="perch", instance="a"}', values: "5x20"}
      - {series: 'perch_keepers_down{job="perch", instance="a"}', values: "1x9 2x10"}
      - {series: 'perch_share_replicas{job="perch", instance="a"}', values: "4x9 3x10"}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 9m
        exp_samples:
          - {labels: '{alertname="PerchReplicaLacksShare"}', value: 1}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 18m
        exp_samples:
          - {labels: '{alertname="PerchNoReplicaToSpare"}', value: 1}
          - {labels: '{alertname="PerchReplicaLacksShare"}', value: 1}

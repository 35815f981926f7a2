# Run with `make test-alerts`. Each check lists every alert that is firing at that time, so a case
# also shows that no other rule fires. A value such as `5+2x3` stands for 5 7 9 11.
rule_files: [alerts.yml]
evaluation_interval: 1m
tests:
  - name: every relay is killed
    interval: 1m
    input_series:
      - { series: 'up{job="hawser", instance="a"}', values: 1x4 0x20 }
      - { series: 'hawser_ready{job="hawser", instance="a"}', values: 1x4 stale }
      - { series: 'hawser_shard_has_leader{job="hawser", instance="a", shard="0"}', values: 1x4 stale }
      - { series: 'up{job="hawser", instance="b"}', values: 1x4 0x20 }
      - { series: 'hawser_ready{job="hawser", instance="b"}', values: 1x4 stale }
      - { series: 'hawser_shard_has_leader{job="hawser", instance="b", shard="0"}', values: 1x4 stale }
      - { series: 'up{job="hawser", instance="c"}', values: 1x4 0x20 }
      - { series: 'hawser_ready{job="hawser", instance="c"}', values: 1x4 stale }
      - { series: 'hawser_shard_has_leader{job="hawser", instance="c", shard="0"}', values: 1x4 stale }
    promql_expr_test:
      - expr: &firing count by (alertname, severity, instance) (ALERTS{alertstate="firing"})
        eval_time: 5m
        exp_samples: []
      - expr: *firing
        eval_time: 6m
        exp_samples:
          - { value: 1, labels: '{alertname="HawserOutage", severity="page"}' }
      - expr: *firing
        eval_time: 10m
        exp_samples:
          - { value: 1, labels: '{alertname="HawserOutage", severity="page"}' }
          - { value: 1, labels: '{alertname="HawserNodeDown", severity="ticket", instance="a"}' }
          - { value: 1, labels: '{alertname="HawserNodeDown", severity="ticket", instance="b"}' }
          - { value: 1, labels: '{alertname="HawserNodeDown", severity="ticket", instance="c"}' }

  - name: Prometheus has lost its targets
    interval: 1m
    input_series: []
    promql_expr_test:
      - expr: *firing
        eval_time: 2m
        exp_samples:
          - { value: 1, labels: '{alertname="HawserOutage", severity="page"}' }

  - name: a majority is down, and the last relay has no leader
    interval: 1m
    input_series:
      - { series: 'up{job="hawser", instance="a"}', values: 1x20 }
      - { series: 'hawser_ready{job="hawser", instance="a"}', values: 1x4 0x15 }
      - { series: 'hawser_shard_has_leader{job="hawser", instance="a", shard="0"}', values: 1x4 0x15 }
    promql_expr_test:
      - expr: *firing
        eval_time: 4m
        exp_samples: []
      - expr: *firing
        eval_time: 7m
        exp_samples:
          - { value: 1, labels: '{alertname="HawserOutage", severity="page"}' }
          - { value: 1, labels: '{alertname="HawserShardLeaderless", severity="page"}' }

  - name: most clocks have leapt ahead
    interval: 1m
    input_series:
      - { series: 'up{job="hawser", instance="a"}', values: 1x20 }
      - { series: 'hawser_ready{job="hawser", instance="a"}', values: 1x20 }
      - { series: 'hawser_shard_has_leader{job="hawser", instance="a", shard="0"}', values: 1x20 }
      - { series: 'hawser_unconfirmed_leap_seconds{job="hawser", instance="a"}', values: 0x4 86400x15 }
    promql_expr_test:
      - expr: *firing
        eval_time: 6m
        exp_samples: []
      - expr: *firing
        eval_time: 8m
        exp_samples:
          - { value: 1, labels: '{alertname="HawserClocksLeapt", severity="page"}' }

  - name: a cold start waits for a node
    interval: 1m
    input_series:
      - { series: 'hawser_ready{job="hawser", instance="a"}', values: 0x10 }
      - { series: 'hawser_shard_has_leader{job="hawser", instance="a", shard="0"}', values: 0x10 }
      - { series: 'hawser_awaited_nodes{job="hawser", instance="a"}', values: 1x10 }
      - { series: 'hawser_ready{job="hawser", instance="b"}', values: 0x10 }
      - { series: 'hawser_shard_has_leader{job="hawser", instance="b", shard="0"}', values: 0x10 }
      - { series: 'hawser_awaited_nodes{job="hawser", instance="b"}', values: 1x10 }
    promql_expr_test:
      - expr: *firing
        eval_time: 2m
        exp_samples:
          - { value: 1, labels: '{alertname="HawserOutage", severity="page"}' }
          - { value: 1, labels: '{alertname="HawserShardLeaderless", severity="page"}' }
          - { value: 1, labels: '{alertname="HawserColdStartWaiting", severity="page"}' }

  - name: a cold start waits for the operator
    interval: 1m
    input_series:
      - { series: 'hawser_ready{job="hawser", instance="a"}', values: 0x10 }
      - { series: 'hawser_shard_has_leader{job="hawser", instance="a", shard="0"}', values: 0x10 }
      - { series: 'hawser_awaited_nodes{job="hawser", instance="a"}', values: 0x10 }
      - { series: 'hawser_awaiting_resume{job="hawser", instance="a"}', values: 1x10 }
    promql_expr_test:
      - expr: *firing
        eval_time: 2m
        exp_samples:
          - { value: 1, labels: '{alertname="HawserOutage", severity="page"}' }
          - { value: 1, labels: '{alertname="HawserShardLeaderless", severity="page"}' }
          - { value: 1, labels: '{alertname="HawserColdStartWaiting", severity="page"}' }

  - name: a power cut has ended by itself
    interval: 1m
    input_series:
      - { series: 'hawser_ready{job="hawser", instance="a"}', values: 1x10 }
      - { series: 'hawser_invitations_held{job="hawser", instance="a"}', values: 1x10 }
    promql_expr_test:
      - expr: *firing
        eval_time: 2m
        exp_samples:
          - { value: 1, labels: '{alertname="HawserInvitationsHeld", severity="page"}' }

  - name: one of five has restarted, and reaches none of the others
    interval: 1m
    input_series:
      - { series: 'hawser_ready{job="hawser", instance="a"}', values: 1x120 }
      - { series: 'hawser_shard_has_leader{job="hawser", instance="a", shard="0"}', values: 1x120 }
      - { series: 'hawser_awaited_nodes{job="hawser", instance="a"}', values: 0x120 }
      - { series: 'hawser_spare_nodes{job="hawser", instance="a"}', values: 1x120 }
      - { series: 'hawser_member_nodes{job="hawser", instance="a"}', values: 5x120 }
      - { series: 'hawser_archive_unsettled_shards{job="hawser", instance="a"}', values: 0x120 }
      - { series: 'hawser_changing_nodes{job="hawser", instance="a"}', values: 0x120 }
      - { series: 'hawser_archive_failed_reads_total{job="hawser", instance="a"}', values: 0x120 }
      - { series: 'hawser_archive_recodes_total{job="hawser", instance="a"}', values: 0x120 }
      - { series: 'hawser_ready{job="hawser", instance="e"}', values: 0x120 }
      - { series: 'hawser_shard_has_leader{job="hawser", instance="e", shard="0"}', values: 0x120 }
      - { series: 'hawser_awaited_nodes{job="hawser", instance="e"}', values: 4x120 }
      - { series: 'hawser_spare_nodes{job="hawser", instance="e"}', values: 0x120 }
      - { series: 'hawser_member_nodes{job="hawser", instance="e"}', values: 5x120 }
      - { series: 'hawser_archive_unsettled_shards{job="hawser", instance="e"}', values: 3x120 }
      - { series: 'hawser_changing_nodes{job="hawser", instance="e"}', values: 1x120 }
      - { series: 'hawser_archive_failed_reads_total{job="hawser", instance="e"}', values: 0+9x120 }
      - { series: 'hawser_archive_recodes_total{job="hawser", instance="e"}', values: 0x120 }
    promql_expr_test:
      - expr: *firing
        eval_time: 20m
        exp_samples: []
      - expr: *firing
        eval_time: 2h
        exp_samples:
          - { value: 1, labels: '{alertname="HawserNodeNotReady", severity="ticket", instance="e"}' }

  - name: one relay restarts, and later stays down
    interval: 1m
    input_series:
      - { series: 'hawser_ready{job="hawser", instance="a"}', values: 1x200 }
      - { series: 'up{job="hawser", instance="b"}', values: 1 1 0 0 1x5 0x10 }
    promql_expr_test:
      - expr: *firing
        eval_time: 3m
        exp_samples: []
      - expr: *firing
        eval_time: 4m
        exp_samples: []
      - expr: *firing
        eval_time: 13m
        exp_samples:
          - { value: 1, labels: '{alertname="HawserNodeDown", severity="ticket", instance="b"}' }

  - name: one of three is lost
    interval: 1m
    input_series:
      - { series: 'hawser_ready{job="hawser", instance="a"}', values: 1x200 }
      - { series: 'hawser_member_nodes{job="hawser", instance="a"}', values: 3x10 }
      - { series: 'hawser_spare_nodes{job="hawser", instance="a"}', values: 1x2 0x7 }
    promql_expr_test:
      - expr: *firing
        eval_time: 4m
        exp_samples: []
      - expr: *firing
        eval_time: 6m
        exp_samples:
          - { value: 1, labels: '{alertname="HawserNoSpareNodes", severity="page"}' }

  - name: a cluster of one never had a node to spare
    interval: 1m
    input_series:
      - { series: 'hawser_ready{job="hawser", instance="a"}', values: 1x200 }
      - { series: 'hawser_member_nodes{job="hawser", instance="a"}', values: 1x10 }
      - { series: 'hawser_spare_nodes{job="hawser", instance="a"}', values: 0x10 }
    promql_expr_test:
      - expr: *firing
        eval_time: 10m
        exp_samples: []

  - name: history stays unsettled, and a node with an old list does not hide that
    interval: 1m
    input_series:
      - { series: 'hawser_ready{job="hawser", instance="a"}', values: 1x200 }
      - { series: 'hawser_archive_unsettled_shards{job="hawser", instance="a"}', values: 2x70 }
      - { series: 'hawser_changing_nodes{job="hawser", instance="a"}', values: 0x70 }
      - { series: 'hawser_changing_nodes{job="hawser", instance="b"}', values: 1x70 }
    promql_expr_test:
      - expr: *firing
        eval_time: 59m
        exp_samples: []
      - expr: *firing
        eval_time: 61m
        exp_samples:
          - { value: 1, labels: '{alertname="HawserHistoryAtRisk", severity="page"}' }

  - name: a change of nodes moves history for two hours, and then stops
    interval: 1m
    input_series:
      - { series: 'hawser_ready{job="hawser", instance="a"}', values: 1x200 }
      - { series: 'hawser_archive_unsettled_shards{job="hawser", instance="a"}', values: 2x200 }
      - { series: 'hawser_changing_nodes{job="hawser", instance="a"}', values: 1x200 }
      - { series: 'hawser_archive_recodes_total{job="hawser", instance="a"}', values: 0+5x60 300x139 }
      - { series: 'hawser_archive_repairs_total{job="hawser", instance="a"}', values: 0x60 0+5x60 300x78 }
    promql_expr_test:
      - expr: *firing
        eval_time: 2h
        exp_samples: []
      - expr: *firing
        eval_time: 190m
        exp_samples:
          - { value: 1, labels: '{alertname="HawserNodeChangeStuck", severity="ticket"}' }

  - name: a change of nodes waits its day, and after two hours a joining node goes down
    interval: 1m
    input_series:
      - { series: 'hawser_ready{job="hawser", instance="a"}', values: 1x200 }
      - { series: 'hawser_changing_nodes{job="hawser", instance="a"}', values: 4x200 }
      - { series: 'hawser_change_waiting{job="hawser", instance="a"}', values: 1x120 0x79 }
      - { series: 'hawser_archive_recodes_total{job="hawser", instance="a"}', values: 0x200 }
      - { series: 'hawser_archive_repairs_total{job="hawser", instance="a"}', values: 0x200 }
    promql_expr_test:
      - expr: *firing
        eval_time: 2h
        exp_samples: []
      - expr: *firing
        eval_time: 160m
        exp_samples:
          - { value: 1, labels: '{alertname="HawserNodeChangeStuck", severity="ticket"}' }

  - name: the disks cannot afford full redundancy
    interval: 1m
    input_series:
      - { series: 'hawser_ready{job="hawser", instance="a"}', values: 1x200 }
      - { series: 'hawser_archive_short_of_space{job="hawser", instance="a"}', values: 0x19 1x30 }
      - { series: 'hawser_archive_spare_nodes{job="hawser", instance="a"}', values: 24x19 5x30 }
    promql_expr_test:
      - expr: *firing
        eval_time: 25m
        exp_samples: []
      - expr: *firing
        eval_time: 31m
        exp_samples:
          - { value: 1, labels: '{alertname="HawserRedundancyReduced", severity="page"}' }
    alert_rule_test:
      - alertname: HawserRedundancyReduced
        eval_time: 31m
        exp_alerts:
          - exp_labels: { severity: page }
            exp_annotations:
              summary: "The disks are too small for full redundancy: history is lost if more than 5 further nodes are"
              description: "While nodes are down the disks fill, and then messages wait. Start or replace those nodes or, if they are gone for good, run `hawser admin declare-dead`."

  - name: archiving stalls
    interval: 1m
    input_series:
      - { series: 'hawser_ready{job="hawser", instance="a"}', values: 1x200 }
      - { series: 'hawser_backlog_refusals_total{job="hawser", instance="a"}', values: 0x4 10+10x5 }
    promql_expr_test:
      - expr: *firing
        eval_time: 4m
        exp_samples: []
      - expr: *firing
        eval_time: 7m
        exp_samples:
          - { value: 1, labels: '{alertname="HawserArchivingStalled", severity="page"}' }

  - name: one relay of three refuses messages for want of room, and then all do for a minute
    interval: 1m
    input_series:
      - { series: 'hawser_ready{job="hawser", instance="a"}', values: 1x60 }
      - { series: 'hawser_refusing_messages{job="hawser", instance="a"}', values: 1x20 0x39 }
      - { series: 'hawser_refusing_messages{job="hawser", instance="b"}', values: 0x19 1 0x39 }
      - { series: 'hawser_refusing_messages{job="hawser", instance="c"}', values: 0x19 1 0x39 }
    promql_expr_test:
      - expr: *firing
        eval_time: 15m
        exp_samples: []
      - expr: *firing
        eval_time: 25m
        exp_samples:
          - { value: 1, labels: '{alertname="HawserDisksFull", severity="page"}' }
      - expr: *firing
        eval_time: 40m
        exp_samples: []

  - name: with 1,500 GB of room, one disk loses 1.2 GB a minute and another 0.9
    interval: 1m
    input_series:
      - { series: 'hawser_ready{job="hawser", instance="a"}', values: 1x200 }
      - { series: 'hawser_ready{job="hawser", instance="b"}', values: 1x200 }
      - { series: 'hawser_disk_room_bytes{job="hawser", instance="a"}', values: 1500e9-1.2e9x120 }
      - { series: 'hawser_disk_room_bytes{job="hawser", instance="b"}', values: 1500e9-0.9e9x120 }
    promql_expr_test:
      - expr: *firing
        eval_time: 10m
        exp_samples: []
      - expr: *firing
        eval_time: 20m
        exp_samples:
          - { value: 1, labels: '{alertname="HawserDiskFullSoon", severity="page", instance="a"}' }
      - expr: *firing
        eval_time: 2h
        exp_samples:
          - { value: 1, labels: '{alertname="HawserDiskFullSoon", severity="page", instance="a"}' }

  - name: a level disk begins to fill in ten hours, and its node restarts meanwhile
    interval: 1m
    input_series:
      - { series: 'hawser_ready{job="hawser", instance="a"}', values: 1x139 0x1 1x60 }
      - { series: 'hawser_ready{job="hawser", instance="b"}', values: 1x200 }
      - { series: 'hawser_disk_room_bytes{job="hawser", instance="a"}', values: 1200e9x119 1200e9-2e9x80 }
    promql_expr_test:
      - expr: *firing
        eval_time: 2h
        exp_samples: []
      - expr: *firing
        eval_time: 165m
        exp_samples:
          - { value: 1, labels: '{alertname="HawserDiskFullSoon", severity="page", instance="a"}' }

  - name: a disk has no room left
    interval: 1m
    input_series:
      - { series: 'hawser_ready{job="hawser", instance="a"}', values: 1x200 }
      - { series: 'hawser_disk_room_bytes{job="hawser", instance="a"}', values: 0x30 }
    promql_expr_test:
      - expr: *firing
        eval_time: 20m
        exp_samples:
          - { value: 1, labels: '{alertname="HawserDiskFullSoon", severity="page", instance="a"}' }

  - name: an emptied disk is rebuilt to its share in two hours
    interval: 1m
    input_series:
      - { series: 'hawser_ready{job="hawser", instance="a"}', values: 1x240 }
      - { series: 'hawser_ready{job="hawser", instance="b"}', values: 0x120 1x119 }
      - { series: 'hawser_disk_room_bytes{job="hawser", instance="b"}', values: 3900e9-20e9x120 1500e9x119 }
    promql_expr_test:
      - expr: *firing
        eval_time: 1h
        exp_samples:
          - { value: 1, labels: '{alertname="HawserNodeNotReady", severity="ticket", instance="b"}' }
      - expr: *firing
        eval_time: 125m
        exp_samples: []
      - expr: *firing
        eval_time: 150m
        exp_samples: []
      - expr: *firing
        eval_time: 175m
        exp_samples: []
      - expr: *firing
        eval_time: 195m
        exp_samples: []

  - name: a disk falls below 15%
    interval: 1m
    input_series:
      - { series: 'hawser_ready{job="hawser", instance="a"}', values: 1x200 }
      - { series: 'hawser_disk_bytes{job="hawser", instance="a"}', values: 100x30 }
      - { series: 'hawser_disk_free_bytes{job="hawser", instance="a"}', values: 16x14 14x15 }
    promql_expr_test:
      - expr: *firing
        eval_time: 14m
        exp_samples: []
      - expr: *firing
        eval_time: 26m
        exp_samples:
          - { value: 1, labels: '{alertname="HawserDiskFilling", severity="ticket", instance="a"}' }

  - name: one disk fails a write, one rots fast, and one rots slowly
    interval: 1m
    input_series:
      - { series: 'hawser_ready{job="hawser", instance="a"}', values: 1x200 }
      - { series: 'hawser_archive_disk_faults_total{job="hawser", instance="a"}', values: 0x14 1x5 }
      - { series: 'hawser_archive_damaged_fragments_total{job="hawser", instance="b"}', values: 0+1x20 }
      - { series: 'hawser_archive_damaged_fragments_total{job="hawser", instance="c"}', values: 0x9 1x10 }
    promql_expr_test:
      - expr: *firing
        eval_time: 5m
        exp_samples: []
      - expr: *firing
        eval_time: 20m
        exp_samples:
          - { value: 1, labels: '{alertname="HawserDiskFailing", severity="ticket", instance="a"}' }
          - { value: 1, labels: '{alertname="HawserDiskFailing", severity="ticket", instance="b"}' }

  - name: a damaged log is set aside, and later deleted
    interval: 1m
    input_series:
      - { series: 'hawser_ready{job="hawser", instance="a"}', values: 1x200 }
      - { series: 'hawser_damaged_logs{job="hawser", instance="a"}', values: 1x5 0x5 }
    promql_expr_test:
      - expr: *firing
        eval_time: 2m
        exp_samples:
          - { value: 1, labels: '{alertname="HawserLogDamaged", severity="ticket", instance="a"}' }
      - expr: *firing
        eval_time: 8m
        exp_samples: []

  - name: a ready node cannot fetch history
    interval: 1m
    input_series:
      - { series: 'hawser_ready{job="hawser", instance="a"}', values: 1x200 }
      - { series: 'hawser_archive_failed_reads_total{job="hawser", instance="a"}', values: 0+3x20 }
    promql_expr_test:
      - expr: *firing
        eval_time: 5m
        exp_samples: []
      - expr: *firing
        eval_time: 15m
        exp_samples:
          - { value: 1, labels: '{alertname="HawserHistoryUnreadable", severity="page", instance="a"}' }

  - name: history cannot be rebuilt
    interval: 1m
    input_series:
      - { series: 'hawser_ready{job="hawser", instance="a"}', values: 1x200 }
      - { series: 'hawser_archive_lost_fragments{job="hawser", instance="a"}', values: 0 7x10 }
    promql_expr_test:
      - expr: *firing
        eval_time: 3m
        exp_samples: []
      - expr: *firing
        eval_time: 7m
        exp_samples:
          - { value: 1, labels: '{alertname="HawserHistoryLost", severity="page", instance="a"}' }

  - name: the nodes that are up hold too little of some history
    interval: 1m
    input_series:
      - { series: 'hawser_ready{job="hawser", instance="a"}', values: 1x200 }
      - { series: 'hawser_archive_lost_fragments{job="hawser", instance="a"}', values: 0x11 }
      - { series: 'hawser_archive_unreadable_shards{job="hawser", instance="a"}', values: 0 1x10 }
    promql_expr_test:
      - expr: *firing
        eval_time: 3m
        exp_samples: []
      - expr: *firing
        eval_time: 7m
        exp_samples:
          - { value: 1, labels: '{alertname="HawserHistoryLost", severity="page", instance="a"}' }

  - name: a node lags in two shards
    interval: 1m
    input_series:
      - { series: 'hawser_ready{job="hawser", instance="a"}', values: 1x200 }
      - { series: 'hawser_shard_lag{job="hawser", instance="a", shard="0"}', values: 60000x10 }
      - { series: 'hawser_shard_lag{job="hawser", instance="a", shard="1"}', values: 0x2 60000x7 }
    promql_expr_test:
      - expr: *firing
        eval_time: 7m
        exp_samples: []
      - expr: *firing
        eval_time: 9m
        exp_samples:
          - { value: 1, labels: '{alertname="HawserNodeLagging", severity="ticket", instance="a"}' }

  - name: a shard has one election, and later one a minute
    interval: 1m
    input_series:
      - { series: 'hawser_ready{job="hawser", instance="a"}', values: 1x200 }
      - { series: 'hawser_shard_term{job="hawser", instance="a", shard="0"}', values: 1x4 2x14 3+1x14 }
    promql_expr_test:
      - expr: *firing
        eval_time: 19m
        exp_samples: []
      - expr: *firing
        eval_time: 34m
        exp_samples:
          - { value: 1, labels: '{alertname="HawserLeadersFlapping", severity="ticket"}' }

  - name: half a percent of requests are refused, and then two percent
    interval: 1m
    input_series:
      - { series: 'hawser_ready{job="hawser", instance="a"}', values: 1x200 }
      - { series: 'hawser_requests_total{job="hawser", instance="a"}', values: 0+1000x30 }
      - { series: 'hawser_throttled_total{job="hawser", instance="a"}', values: 0+5x30 }
      - { series: 'hawser_overloads_total{job="hawser", instance="a"}', values: 0x14 15+15x15 }
    promql_expr_test:
      - expr: *firing
        eval_time: 14m
        exp_samples: []
      - expr: *firing
        eval_time: 28m
        exp_samples:
          - { value: 1, labels: '{alertname="HawserOverloaded", severity="page"}' }

  - name: one edge is down, one has no relay, and one turns requests away
    interval: 1m
    input_series:
      - { series: 'hawser_ready{job="hawser", instance="a"}', values: 1x200 }
      - { series: 'hawser_overloads_total{job="hawser", instance="a"}', values: 0x30 }
      - { series: 'up{job="hawser-edge", instance="x"}', values: 1x4 0x20 }
      - { series: 'hawser_edge_ready{job="hawser-edge", instance="y"}', values: 1x4 0x20 }
      - { series: 'hawser_requests_total{job="hawser-edge", instance="z"}', values: 0+1000x30 }
      - { series: 'hawser_throttled_total{job="hawser-edge", instance="z"}', values: 0x4 20+20x25 }
    promql_expr_test:
      - expr: *firing
        eval_time: 6m
        exp_samples: []
      - expr: *firing
        eval_time: 20m
        exp_samples:
          - { value: 1, labels: '{alertname="HawserEdgeDown", severity="ticket", instance="x"}' }
          - { value: 1, labels: '{alertname="HawserEdgeNotReady", severity="ticket", instance="y"}' }
          - { value: 1, labels: '{alertname="HawserOverloaded", severity="page"}' }

  - name: a certificate has 30 days and five minutes left
    interval: 1m
    input_series:
      - { series: 'hawser_ready{job="hawser", instance="a"}', values: 1x200 }
      - { series: 'hawser_certificate_expiry_timestamp_seconds{job="hawser", instance="a"}', values: 2592300x10 }
    promql_expr_test:
      - expr: *firing
        eval_time: 4m
        exp_samples: []
      - expr: *firing
        eval_time: 6m
        exp_samples:
          - { value: 1, labels: '{alertname="HawserCertificateExpiring", severity="ticket", instance="a"}' }

  - name: a certificate has 3 days and five minutes left
    interval: 1m
    input_series:
      - { series: 'hawser_ready{job="hawser", instance="a"}', values: 1x200 }
      - { series: 'hawser_certificate_expiry_timestamp_seconds{job="hawser", instance="a"}', values: 259500x10 }
    promql_expr_test:
      - expr: *firing
        eval_time: 4m
        exp_samples:
          - { value: 1, labels: '{alertname="HawserCertificateExpiring", severity="ticket", instance="a"}' }
      - expr: *firing
        eval_time: 6m
        exp_samples:
          - { value: 1, labels: '{alertname="HawserCertificateExpiring", severity="ticket", instance="a"}' }
          - { value: 1, labels: '{alertname="HawserCertificateAboutToExpire", severity="page"}' }

  - name: one disk is slow for a moment, and another for good
    interval: 1m
    input_series:
      - { series: 'hawser_ready{job="hawser", instance="a"}', values: 1x200 }
      - { series: 'hawser_disk_slow{job="hawser", instance="a"}', values: 0x5 1 0x20 }
      - { series: 'hawser_disk_slow{job="hawser", instance="b"}', values: 0x5 1x20 }
    promql_expr_test:
      - expr: *firing
        eval_time: 10m
        exp_samples: []
      - expr: *firing
        eval_time: 15m
        exp_samples:
          - { value: 1, labels: '{alertname="HawserDiskSlow", severity="ticket", instance="b"}' }

  - name: an archive cannot be written, and nothing is being archived
    interval: 1m
    input_series:
      - { series: 'hawser_ready{job="hawser", instance="a"}', values: 1x200 }
      - { series: 'hawser_archive_unwritable{job="hawser", instance="a"}', values: 0x4 1x5 }
    promql_expr_test:
      - expr: *firing
        eval_time: 4m
        exp_samples: []
      - expr: *firing
        eval_time: 6m
        exp_samples:
          - { value: 1, labels: '{alertname="HawserDiskFailing", severity="ticket", instance="a"}' }

  - name: a certificate for browsers has 10 days and five minutes left, another is refused, and one node has none
    interval: 1m
    input_series:
      - { series: 'hawser_ready{job="hawser", instance="a"}', values: 1x200 }
      - { series: 'hawser_web_certificate_expiry_timestamp_seconds{job="hawser", instance="a"}', values: 864300x10 }
      - { series: 'hawser_web_certificate_unusable{job="hawser", instance="b"}', values: 0x4 1x5 }
      - { series: 'hawser_web_certificate_expiry_timestamp_seconds{job="hawser", instance="c"}', values: 0x10 }
    promql_expr_test:
      - expr: *firing
        eval_time: 4m
        exp_samples: []
      - expr: *firing
        eval_time: 6m
        exp_samples:
          - { value: 1, labels: '{alertname="HawserWebCertificateExpiring", severity="ticket", instance="a"}' }
          - { value: 1, labels: '{alertname="HawserWebCertificateUnusable", severity="page", instance="b"}' }

  - name: a setting is changed on only one of two nodes
    interval: 1m
    input_series:
      - { series: 'hawser_ready{job="hawser", instance="a"}', values: 1x200 }
      - { series: 'hawser_nodes_per_leader{job="hawser", instance="a"}', values: 3x90 }
      - { series: 'hawser_nodes_per_leader{job="hawser", instance="b"}', values: 3x9 1x80 }
    promql_expr_test:
      - expr: *firing
        eval_time: 1h
        exp_samples: []
      - expr: *firing
        eval_time: 75m
        exp_samples:
          - { value: 1, labels: '{alertname="HawserSettingsDiffer", severity="ticket"}' }

  - name: devices claim lost records without proof, then one proves it, and the operator acknowledges it
    interval: 1m
    input_series:
      - { series: 'hawser_ready{job="hawser", instance="a"}', values: 1x200 }
      - { series: 'hawser_lost_cursors_total{job="hawser", instance="a"}', values: 0+500x30 }
      - { series: 'hawser_rolled_back_shards{job="hawser", instance="a"}', values: 0x9 2x9 0x10 }
    promql_expr_test:
      - expr: *firing
        eval_time: 9m
        exp_samples: []
      - expr: *firing
        eval_time: 11m
        exp_samples:
          - { value: 1, labels: '{alertname="HawserRolledBack", severity="page"}' }
      - expr: *firing
        eval_time: 22m
        exp_samples: []

  - name: a halted group blocks its senders, first under one leader and then under another
    interval: 1m
    input_series:
      - { series: 'hawser_ready{job="hawser", instance="a"}', values: 1x40 }
      - { series: 'hawser_halted_groups{job="hawser", instance="a"}', values: 7x40 }
      - { series: 'hawser_blocked_groups{job="hawser", instance="a"}', values: 0x9 1x2 0x27 }
      - { series: 'hawser_blocked_groups{job="hawser", instance="b"}', values: 0x12 1x6 0x20 }
    promql_expr_test:
      - expr: *firing
        eval_time: 14m
        exp_samples: []
      - expr: *firing
        eval_time: 16m
        exp_samples:
          - { value: 1, labels: '{alertname="HawserGroupBlocked", severity="ticket"}' }
      - expr: *firing
        eval_time: 22m
        exp_samples: []

  - name: an entry is skipped
    interval: 1m
    input_series:
      - { series: 'hawser_ready{job="hawser", instance="a"}', values: 1x200 }
      - { series: 'hawser_skipped_entries_total{job="hawser", instance="a"}', values: 0x4 1x70 }
    promql_expr_test:
      - expr: *firing
        eval_time: 4m
        exp_samples: []
      - expr: *firing
        eval_time: 6m
        exp_samples:
          - { value: 1, labels: '{alertname="HawserRuleBroken", severity="ticket", instance="a"}' }
      - expr: *firing
        eval_time: 70m
        exp_samples: []

  - name: one node's pushes fail for half an hour, and a few of another's always do
    interval: 1m
    input_series:
      - { series: 'hawser_ready{job="hawser", instance="a"}', values: 1x100 }
      - { series: 'hawser_pushes_accepted_total{job="hawser", instance="a"}', values: 0x30 0+100x60 }
      - { series: 'hawser_pushes_failed_total{job="hawser", instance="a"}', values: 0+100x30 3000x60 }
      - { series: 'hawser_pushes_unusable_total{job="hawser", instance="a"}', values: 0x90 }
      - { series: 'hawser_pushes_unusable_total{job="hawser", instance="b"}', values: 0x90 }
      - { series: 'hawser_pushes_rejected_total{job="hawser", instance="a"}', values: 0x90 }
      - { series: 'hawser_pushes_accepted_total{job="hawser", instance="b"}', values: 0+100x90 }
      - { series: 'hawser_pushes_failed_total{job="hawser", instance="b"}', values: 0+10x90 }
      - { series: 'hawser_pushes_rejected_total{job="hawser", instance="b"}', values: 0+1x90 }
    promql_expr_test:
      - expr: *firing
        eval_time: 10m
        exp_samples: []
      - expr: *firing
        eval_time: 20m
        exp_samples:
          - { value: 1, labels: '{alertname="HawserPushesFailing", severity="ticket", instance="a"}' }
      - expr: *firing
        eval_time: 55m
        exp_samples: []

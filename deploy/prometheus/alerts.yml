# docs/operations.md says what to do about each of these, and alerts.test.yml tests each.
#
# A page means that users are affected or soon will be. A node that is cut off sees a cluster that
# has stopped, so a rule about the whole cluster takes the best view, or only those of ready nodes.
groups:
  - name: hawser
    rules:
      - alert: HawserOutage
        # This needs no series to exist, as there are none once every relay is down.
        expr: absent(hawser_ready{job="hawser"} == 1)
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "No relay is known to take devices"
      - alert: HawserNodeDown
        expr: up{job="hawser"} == 0
        for: 2m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} does not answer"
      - alert: HawserNodeNotReady
        expr: hawser_ready == 0
        for: 30m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} has taken no devices for half an hour"
      - alert: HawserEdgeDown
        expr: up{job="hawser-edge"} == 0
        for: 2m
        labels: { severity: ticket }
        annotations:
          summary: "The edge {{ $labels.instance }} does not answer"
      - alert: HawserEdgeNotReady
        expr: hawser_edge_ready == 0
        for: 2m
        labels: { severity: ticket }
        annotations:
          summary: "The edge {{ $labels.instance }} takes no devices"
      - alert: HawserShardLeaderless
        expr: max by (shard) (hawser_shard_has_leader) == 0
        for: 30s
        labels: { severity: page }
        annotations:
          summary: "Shard {{ $labels.shard }} has no leader, so its groups cannot send"
      - alert: HawserColdStartWaiting
        expr: (max(hawser_awaited_nodes) > 0 or max(hawser_awaiting_resume) > 0) and min(max by (shard) (hawser_shard_has_leader)) == 0
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "The cluster is waiting for a node, or for `hawser admin resume`"
      - alert: HawserInvitationsHeld
        expr: max(hawser_invitations_held and hawser_ready == 1) > 0
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "After a cold start, earlier invitations and recovery codes wait for `hawser admin resume`"
      - alert: HawserClocksLeapt
        expr: max(hawser_unconfirmed_leap_seconds and hawser_ready == 1) > 0
        for: 2m
        labels: { severity: page }
        annotations:
          summary: "Most nodes' clocks have leapt ahead: mend them, or run `hawser admin confirm-time`"
      - alert: HawserNoSpareNodes
        expr: max(hawser_spare_nodes) == 0 and max(hawser_member_nodes) > 2
        for: 2m
        labels: { severity: page }
        annotations:
          summary: "One more lost node will stop all sends"
      - alert: HawserHistoryAtRisk
        expr: min(hawser_archive_unsettled_shards) > 0 and max(hawser_changing_nodes and hawser_ready == 1) == 0
        for: 1h
        labels: { severity: page }
        annotations:
          summary: "Some history would not outlast the loss of a further minority"
      - alert: HawserRedundancyReduced
        expr: max(hawser_archive_spare_nodes) and max(hawser_archive_short_of_space and hawser_ready == 1) == 1
        for: 10m
        labels: { severity: page }
        annotations:
          summary: "The disks are too small for full redundancy: history is lost if more than {{ $value }} further nodes are"
          description: "While nodes are down the disks fill, and then messages wait. Start or replace those nodes or, if they are gone for good, run `hawser admin declare-dead`."
      - alert: HawserArchivingStalled
        expr: sum(rate(hawser_backlog_refusals_total[5m])) > 0
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "Sends are being refused because history cannot be archived"
      - alert: HawserDisksFull
        # Each hour's expiry lets some messages through, so this looks back a while.
        expr: avg(max_over_time(hawser_refusing_messages[10m])) > 0.5
        labels: { severity: page }
        annotations:
          summary: "Messages are being refused because the disks are full"
          description: "Enlarge the disks. If nodes are down, starting them ends the wait, and so does `hawser admin declare-dead` if they are gone for good."
      - alert: HawserDiskFullSoon
        # A node that is rebuilding an empty disk is not ready, and stops filling at its share.
        expr: predict_linear(hawser_disk_room_bytes[1h], 86400) <= 0 and avg_over_time(hawser_ready[1h]) > 0.9
        for: 15m
        labels: { severity: page }
        annotations:
          summary: "The disk of {{ $labels.instance }} will be full within a day"
      - alert: HawserDiskFilling
        expr: hawser_disk_free_bytes / hawser_disk_bytes < 0.15
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} has under 15% of its disk free"
      - alert: HawserDiskFailing
        expr: hawser_archive_unwritable > 0 or increase(hawser_archive_disk_faults_total[15m]) > 0 or increase(hawser_archive_damaged_fragments_total[1d]) > 10
        labels: { severity: ticket }
        annotations:
          summary: "The disk of {{ $labels.instance }} is failing"
      - alert: HawserDiskSlow
        expr: avg_over_time(hawser_disk_slow[5m]) > 0.5
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "The disk of {{ $labels.instance }} is slow"
      - alert: HawserLogDamaged
        expr: hawser_damaged_logs > 0
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} found its log damaged, and took it afresh from its peers"
      - alert: HawserHistoryUnreadable
        expr: rate(hawser_archive_failed_reads_total[5m]) > 0 and hawser_ready == 1
        for: 10m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} cannot fetch history for returning devices"
      - alert: HawserHistoryLost
        expr: hawser_archive_lost_fragments > 0 or (hawser_archive_unreadable_shards > 0 and hawser_ready == 1)
        for: 5m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} reports history that can be neither read nor rebuilt"
      - alert: HawserNodeLagging
        expr: sum by (instance) (hawser_shard_lag) > 100000
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} is falling behind the logs"
      - alert: HawserLeadersFlapping
        expr: max by (shard) (changes(hawser_shard_term[15m])) > 10
        labels: { severity: ticket }
        annotations:
          summary: "Shard {{ $labels.shard }} keeps changing its leader"
      - alert: HawserOverloaded
        # Edges have only the second, so the two are summed apart.
        expr: sum(rate(hawser_overloads_total[5m])) + sum(rate(hawser_throttled_total[5m])) > 0.01 * sum(rate(hawser_requests_total[5m]))
        for: 5m
        labels: { severity: page }
        annotations:
          summary: "Over 1% of requests are being turned away"
      - alert: HawserNodeChangeStuck
        expr: max(hawser_changing_nodes and hawser_ready == 1) > 0 and sum(rate(hawser_archive_recodes_total[30m]) + rate(hawser_archive_repairs_total[30m])) == 0 unless min(hawser_change_waiting and hawser_ready == 1) == 1
        for: 30m
        labels: { severity: ticket }
        annotations:
          summary: "Nodes are joining or leaving, and nothing is moving"
      - alert: HawserCertificateExpiring
        expr: hawser_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: { severity: ticket }
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires within 30 days"
      - alert: HawserCertificateAboutToExpire
        # Certificates are made together, so they expire together.
        expr: min(hawser_certificate_expiry_timestamp_seconds) - time() < 3 * 86400
        labels: { severity: page }
        annotations:
          summary: "A relay's or an edge's certificate expires within 3 days"
      - alert: HawserWebCertificateExpiring
        expr: (hawser_web_certificate_expiry_timestamp_seconds > 0) - time() < 10 * 86400
        labels: { severity: ticket }
        annotations:
          summary: "The certificate that {{ $labels.instance }} shows to browsers expires within 10 days"
      - alert: HawserWebCertificateUnusable
        expr: hawser_web_certificate_unusable > 0
        labels: { severity: page }
        annotations:
          summary: "Browsers refuse the certificate of {{ $labels.instance }}"
      - alert: HawserSettingsDiffer
        expr: max(hawser_nodes_per_leader) != min(hawser_nodes_per_leader)
        for: 1h
        labels: { severity: ticket }
        annotations:
          summary: "The nodes disagree on cluster.nodes_per_leader"
      - alert: HawserRolledBack
        expr: max(hawser_rolled_back_shards) > 0
        labels: { severity: page }
        annotations:
          summary: "Devices have proved that acknowledged records are lost, as after a restore from a backup"
      - alert: HawserGroupBlocked
        # A group that is halted while nobody is online harms nobody, and is not counted here.
        expr: sum(hawser_blocked_groups) > 0
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "Members are waiting to send in a group that is halted"
      - alert: HawserPushesFailing
        # A few devices with dead endpoints are usual, so this goes by the share of tries.
        expr: |
          rate(hawser_pushes_failed_total[20m]) + rate(hawser_pushes_rejected_total[20m])
            + rate(hawser_pushes_unusable_total[20m])
            > rate(hawser_pushes_accepted_total[20m]) / 4 + 0.01
        for: 15m
        labels: { severity: ticket }
        annotations:
          summary: "Over a fifth of this node's tries at pushes fail"
      - alert: HawserRuleBroken
        expr: increase(hawser_skipped_entries_total[1h]) > 0
        labels: { severity: ticket }
        annotations:
          summary: "A committed entry broke its group's rules"

# Prometheus alert rules for one Clast cluster. docs/monitoring.md has the scrape configuration.
# Every gateway reports the clast_cluster_* metrics, so the rules aggregate them.
groups:
  - name: clast-durability # P1 and P4
    rules:
      - alert: ClastDataUnreadable
        expr: max(clast_cluster_unacknowledged_volumes) > 0
        labels: { severity: critical }
        annotations:
          summary: "{{ $value }} volumes have too few usable slots to decode"
          action: Bring the nodes that are down back with their disks. Do not wipe or remove any node. `clast integrity unreadable` lists the files, and `clast integrity acknowledge` accepts the loss of one.
      - alert: ClastDataAtRisk
        expr: max(clast_cluster_data_at_risk) == 1
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: A volume or a quorum has a margin below 2, or a volume cannot be repaired
          action: Suspend maintenance, and follow the advice of `clast status`.
      - alert: ClastLossMarginLow
        expr: min(clast_cluster_readable_loss_margin) <= min(clast_cluster_tolerance) / 5
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "The weakest volume has a loss margin of {{ $value }}"
          action: Suspend maintenance, restart the nodes that are down, and run `clast status`.
      - alert: ClastRedundancyNotRestored
        expr: max(clast_cluster_missing_bytes) > 0
        for: 24h
        labels: { severity: warning }
        annotations:
          summary: "Redundancy has been reduced for a day; {{ $value | humanize1024 }}B are left to restore"
          action: Check the time left in `clast status`, and raise the rate limits with `clast cluster set`.
      - alert: ClastRepairBlocked
        expr: max(clast_cluster_unrepairable_volumes) > 0
        for: 15m
        labels: { severity: critical }
        annotations:
          summary: "The repair of {{ $value }} volumes keeps failing"
          action: "`clast status` names the volumes and the reasons."
      - alert: ClastDrainBlocked
        expr: >
          sum(clast_repair_stuck_volumes) > 0 and max(clast_cluster_nodes_draining) > 0
          unless max(clast_cluster_unrepairable_volumes) > 0
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "The drain of {{ $value }} volumes keeps failing"
          action: "`clast status` names the volumes and the reasons."
      - alert: ClastSiteOutage
        expr: avg by (site) (clast_node_ready) <= 0.8
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "Only {{ $value | humanizePercentage }} of the nodes of {{ $labels.site }} are ready"
          action: Restore the site before site_outage_delay ends, to avoid repair between sites.
      - alert: ClastNodeDown
        expr: max by (node, site) (clast_node_ready) == 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.node }} does not answer or has no usable disk"
          action: Restart it, or run `clast cluster remove` if it will not return.
      - alert: ClastDiskFailing
        expr: >-
          max by (node, site) (round(increase(clast_node_slots_lost_total[1h]))) > 0
          or max by (node, site) (max_over_time(clast_node_lost_slots[1h])) > 0
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.node }} lost {{ $value }} slot files"
          action: "`clast cluster disks {{ $labels.node }}` shows the state and the errors of its disks."
      - alert: ClastDiskFaulty
        expr: max by (node, site, directory, state) (clast_cluster_disk_fault{state!="slow"})
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: >-
            The disk of {{ $labels.node }} at {{ $labels.directory }}
            {{ if eq $labels.state "healthy" }}has failed before{{ else }}is {{ $labels.state }}{{ end }}
          action: Mount or replace it. `clast cluster disks` gives the cause.
      - alert: ClastDiskSlow
        expr: max by (node, site, directory) (clast_cluster_disk_fault{state="slow"})
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "The disk of {{ $labels.node }} at {{ $labels.directory }} is slow"
          action: Check its SMART data and its cable, and replace it if it stays slow.
      - alert: ClastDiskErrors
        expr: max by (node, site, directory) (delta(clast_node_disk_errors[1h])) > 0
        labels: { severity: warning }
        annotations:
          summary: "The disk of {{ $labels.node }} at {{ $labels.directory }} has new I/O errors"
          action: Repair is automatic. Replace the disk if the errors continue.

  - name: clast-integrity # P2
    rules:
      - alert: ClastNodeQuarantined
        expr: max(clast_cluster_nodes_quarantined) > 0
        labels: { severity: critical }
        annotations:
          summary: "{{ $value }} nodes are in quarantine for returning forged data"
          action: Treat the nodes that `clast status` names as faulty or compromised.
      - alert: ClastCorruptionFound
        expr: sum by (kind) (increase(clast_integrity_findings_total[1h])) > 0
        labels: { severity: warning }
        annotations:
          summary: "Reads, repairs or the scrub made findings of kind {{ $labels.kind }}"
          action: Repair is automatic. Inspect any node that `clast integrity findings` names repeatedly.
      - alert: ClastScrubOverdue
        expr: max(clast_scrub_overdue_volumes) > 0
        for: 24h
        labels: { severity: warning }
        annotations:
          summary: Some volumes were not audited for two scrub intervals, so damage may be undetected
          action: Run `clast scrub --wait`.

  - name: clast-availability # P3 and P4
    rules:
      - alert: ClastMetadataUnavailable
        expr: max by (group) (clast_cluster_raft_has_leader) == 0 or max(clast_cluster_metadata_available) == 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: A Raft group has no quorum, so writes, listings and uncached lookups fail
          action: Restart its voters. Only if most are destroyed, run `clast cluster recover`.
      - alert: ClastHistoryLost
        expr: max(clast_cluster_lost_history) == 1
        labels: { severity: critical }
        annotations:
          summary: The metadata is older than the slot files, so writes, listings and repairs are stopped
          action: Run `clast cluster recover`.
      - alert: ClastMetadataQueriesFailing
        expr: min by (group) (clast_cluster_raft_answers_queries and clast_cluster_raft_has_leader == 1) == 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.group }} has a leader, but fails queries"
          action: "`clast status` names the leader and the error."
      - alert: ClastReplicaDamaged
        expr: max by (group) (max_over_time(clast_cluster_raft_damaged_replicas[1h])) > 0
        labels: { severity: warning }
        annotations:
          summary: "{{ $value }} replicas of {{ $labels.group }} were found damaged"
          action: They are rebuilt automatically. Check the metadata disks of the nodes that logged it.
      - alert: ClastMetadataMarginReduced
        expr: min by (group) (clast_cluster_raft_quorum_margin) < scalar(min(clast_cluster_tolerance))
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.group }} keeps its quorum after only {{ $value }} more losses"
          action: Restart its voters, or add nodes that may vote.
      - alert: ClastGatewayIsolated
        expr: clast_cluster_metadata_available == 0 and on () max(clast_cluster_metadata_available) == 1
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} cannot reach the metadata, but other gateways can"
          action: Check that gateway's network.
      - alert: ClastNoSpareNodes
        expr: min(clast_cluster_spare_nodes) <= 0
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: "Spare nodes with free space: {{ $value }}. Below 0, writes are refused"
          action: Restart or add nodes.
      - alert: ClastSiteAlmostFull
        expr: sum by (site) (clast_node_free_bytes) / sum by (site) (clast_node_capacity_bytes) < 0.1
        for: 1h
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.site }} has {{ $value | humanizePercentage }} free space"
          action: Add nodes to the site. Repair needs free space too.
      - alert: ClastBucketNearQuota
        expr: max by (bucket) (clast_cluster_bucket_used_bytes / clast_cluster_bucket_quota_bytes) >= 0.8
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.bucket }} has used {{ $value | humanizePercentage }} of its quota"
          action: Check its writers with `clast usage`, and raise the quota with `clast bucket quota`.
      - alert: ClastCertificateExpiring
        expr: clast_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: { severity: warning }
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires in {{ $value | humanizeDuration }}"
          action: Issue a new bundle with `clast cluster issue`, and restart it.
      - alert: ClastNodeCertificateExpiring
        expr: min by (node) (clast_node_certificate_expiry_timestamp_seconds) - time() < 30 * 86400
        labels: { severity: warning }
        annotations:
          summary: "The certificate of {{ $labels.node }} expires in {{ $value | humanizeDuration }}"
          action: Issue a new bundle with `clast cluster issue`, and restart the node.
      - alert: ClastClockSkew
        expr: >
          max by (node) (abs(clast_node_time_seconds - timestamp(clast_node_time_seconds))) > 300
          or abs(clast_cluster_gateway_time_seconds - timestamp(clast_cluster_gateway_time_seconds)) > 300
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The clock of {{ or $labels.node $labels.instance }} is wrong by {{ $value | humanizeDuration }}"
          action: Synchronize it. Above 15 minutes, a gateway refuses S3 requests and a node refuses repairs.
      - alert: ClastReadsFailing
        expr: sum(rate(clast_read_failures_total[5m])) / sum(rate(clast_read_requests_total[5m])) > 0.001
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: "{{ $value | humanizePercentage }} of the reads fail"
          action: If clast_read_refusals_total rises, add gateways. Otherwise run `clast status`.
      - alert: ClastWritesFailing
        expr: >
          sum(rate(clast_s3_request_duration_seconds_count{method=~"PUT|POST", status=~"50[03]"}[5m]))
          / sum(rate(clast_s3_request_duration_seconds_count{method=~"PUT|POST"}[5m])) > 0.01
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: "{{ $value | humanizePercentage }} of the writes fail"
          action: The gateways' /health gives the reason.
      - alert: ClastReadsSlow
        expr: histogram_quantile(0.99, sum by (le) (rate(clast_read_first_byte_seconds_bucket[5m]))) > 0.25
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "The p99 time to the first byte is {{ $value | humanizeDuration }}"
          action: Check the gateways' CPU and the links between sites.

  - name: clast-monitoring
    rules:
      - alert: ClastScrapeFailing
        expr: up{job=~"clast.*"} == 0 or absent(clast_cluster_loss_margin) or absent(clast_node_ready)
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: "Metrics are missing {{ $labels.instance }}, so other alerts may not fire"
          action: Restart the gateway, or correct the scrape configuration and its access key.

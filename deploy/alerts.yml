# docs/operating.md says what each alarm means, and what to do. `page` should wake someone; `ticket` can wait.
# Figures about the whole valley are medians over its nodes, which a third of them cannot bend by lying.
groups:
  - name: tidewatch-river
    rules:
      - alert: RuleAlerting
        expr: max by (rule) (tidewatch_rule_state{state="alert"}) == 1
        labels: { severity: page }
        annotations: { summary: "The rule {{ $labels.rule }} has raised an alert." }
      - alert: RuleUnknown
        expr: min by (rule) (tidewatch_rule_state{state="unknown"}) == 1
        for: 15m
        labels: { severity: ticket }
        annotations: { summary: "The rule {{ $labels.rule }} lacks the readings to tell a flood." }
      - alert: GaugeSilent
        expr: min by (gauge) (tidewatch_gauge_silent) == 1 unless on () ALERTS{alertname="ValleyStalled"}
        for: 2m
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.gauge }} has missed two readings." }
      - alert: RiverUnseen
        expr: absent(tidewatch_rules_failing == 0)
        for: 2m
        labels: { severity: page }
        annotations: { summary: "No node reports on the river, or none can run its rules." }

  - name: tidewatch-valley
    rules:
      - alert: ValleyStalled
        expr: quantile by (job) (0.5, tidewatch_stall_seconds) > 5
        for: 20s
        labels: { severity: page }
        annotations: { summary: "No reading is being saved: most nodes have waited over 5 s for a seal." }
      - alert: ValleyUnseen
        expr: absent(up{job="tidewatch"} == 1)
        for: 30s
        labels: { severity: page }
        annotations: { summary: "No node answers Prometheus." }
      - alert: JournalsLost
        expr: sum by (job) (tidewatch_condition{condition="journals_lost"}) > 0
        for: 30s
        labels: { severity: page }
        annotations: { summary: "Too many journals are lost for the valley to go on by itself." }
      - alert: MarginThin
        expr: >
          quantile by (job) (0.5, tidewatch_margin_nodes / (tidewatch_nodes - tidewatch_quorum_nodes)) < 0.25
        for: 2m
        labels: { severity: page }
        annotations: { summary: "Over three quarters of the nodes that the valley can spare are not voting." }
      - alert: ReadingsLate
        expr: >
          sum by (job) (rate(tidewatch_wait_seconds_bucket{le="3.0"}[5m]))
            / sum by (job) (rate(tidewatch_wait_seconds_count[5m])) < 0.99
        for: 5m
        labels: { severity: page }
        annotations: { summary: "More than 1% of readings wait over 3 s for their seal." }
      - alert: QuorumHangsOnOneRelay
        expr: count by (job) (tidewatch_weak_points > 0) > 1
        for: 5m
        labels: { severity: ticket }
        annotations: { summary: "The loss of one node or link would cut off the quorum. The nodes' status names it." }
      - alert: BackhaulFull
        expr: max by (job) (avg_over_time(tidewatch_throttled[10m])) > 0.5
        labels: { severity: ticket }
        annotations: { summary: "A backhaul or a relay is full, and the log runs slower. The nodes' status says where." }
      - alert: NodeCaughtForging
        expr: max by (job) (max_over_time(tidewatch_banned_nodes[15m])) > 0
        labels: { severity: ticket }
        annotations: { summary: "A node has sent a false signature or proof." }
      - alert: SensorEquivocates
        expr: max by (job) (tidewatch_equivocating_sensors) > 0
        labels: { severity: ticket }
        annotations: { summary: "A sensor has signed two payloads for one number." }

  - name: tidewatch-node
    rules:
      - alert: NodeDown
        expr: up{job="tidewatch"} == 0
        for: 2m
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.instance }} does not answer." }
      - alert: NodeUnwell
        expr: tidewatch_condition{condition="healthy"} == 0
        for: 5m
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.instance }} is stale, or has not caught up." }
      - alert: LogTimeWrong
        expr: min(abs(timestamp(tidewatch_log_time_seconds) - tidewatch_log_time_seconds)) > 60
        for: 2m
        labels: { severity: page }
        annotations: { summary: "The log's time is wrong or stands still. Check the nodes' clocks." }
      - alert: NodeClockWrong
        expr: abs(timestamp(tidewatch_clock_seconds) - tidewatch_clock_seconds) > 10
        for: 15m
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.instance }} has a wrong time of day, or none." }
      - alert: CertificateExpiring
        expr: (tidewatch_certificate_expiry_seconds > 0) - time() < 14 * 86400
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.instance }} has a TLS certificate with less than two weeks left." }
      - alert: RevocationListDue
        expr: tidewatch_revocation_lists_due > 0
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.instance }} has a revocation list that is missing, has expired or soon will." }
      - alert: NodeRestarting
        expr: resets(tidewatch_uptime_seconds[15m]) >= 3
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.instance }} keeps restarting." }
      - alert: NodeOverloaded
        expr: rate(tidewatch_submitted_entries_total{outcome="overloaded"}[2m]) > 0
        for: 5m
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.instance }} is turning readings away." }
      - alert: DiskFilling
        # A log that drops its history as it grows takes no further room.
        expr: >
          tidewatch_disk_free_bytes < 7 * 86400 * rate(tidewatch_logged_bytes_total[1h])
          unless (delta(tidewatch_log_floor_entries[1d]) > 0.9 * delta(tidewatch_log_entries[1d])
            and tidewatch_disk_free_bytes > 86400 * rate(tidewatch_logged_bytes_total[1h]))
        for: 10m
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.instance }} has less than a week of disk left." }
      - alert: ArchiveFailing
        expr: count by (job) (tidewatch_sound_archives < tidewatch_archives) > 0
        for: 15m
        labels: { severity: ticket }
        annotations: { summary: "A node finds an archive down, stuck, behind, damaged or false." }
      - alert: HistoryPilingUp
        expr: count by (job) (tidewatch_sound_archives < tidewatch_needed_archives) > 0
        for: 15m
        labels: { severity: page }
        annotations: { summary: "Too few archives are sound, so nodes keep all history, and what they have dropped is at risk." }
      - alert: DiskRotting
        expr: tidewatch_damaged_pieces > 0 or increase(tidewatch_mended_pieces_total[1h]) > 0
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.instance }} has found damage in its log." }

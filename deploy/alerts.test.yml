# For `promtool test rules`. Each alarm is silent for the ten good minutes, and has gone off by the thirtieth.
rule_files: [alerts.yml]
evaluation_interval: 1m
tests:
  - interval: 1m
    input_series:
      - { series: 'tidewatch_stall_seconds{job="tidewatch", instance="a"}', values: "9x30" }
      - { series: 'tidewatch_stall_seconds{job="tidewatch", instance="b"}', values: "0x10 9x20" }
      - { series: 'tidewatch_stall_seconds{job="tidewatch", instance="c"}', values: "0x30" }
    alert_rule_test:
      - { alertname: ValleyStalled, eval_time: 10m, exp_alerts: [] }
      - alertname: ValleyStalled
        eval_time: 30m
        exp_alerts:
          - exp_labels: { severity: page, job: tidewatch }
            exp_annotations: { summary: "No reading is being saved: most nodes have waited over 5 s for a seal." }
  - interval: 1m
    input_series:
      - { series: 'up{job="tidewatch", instance="a"}', values: "1x10 0x20" }
    alert_rule_test:
      - { alertname: ValleyUnseen, eval_time: 10m, exp_alerts: [] }
      - alertname: ValleyUnseen
        eval_time: 30m
        exp_alerts:
          - exp_labels: { severity: page }
            exp_annotations: { summary: "No node answers Prometheus." }
  - interval: 1m
    input_series:
      - { series: 'tidewatch_condition{job="tidewatch", instance="a", condition="journals_lost"}', values: "0x10 1x20" }
    alert_rule_test:
      - { alertname: JournalsLost, eval_time: 10m, exp_alerts: [] }
      - alertname: JournalsLost
        eval_time: 30m
        exp_alerts:
          - exp_labels: { severity: page, job: tidewatch }
            exp_annotations: { summary: "Too many journals are lost for the valley to go on by itself." }
  - interval: 1m
    input_series:
      - { series: 'tidewatch_margin_nodes{job="tidewatch", instance="a"}', values: "84x10 83x20" }
      - { series: 'tidewatch_quorum_nodes{job="tidewatch", instance="a"}', values: "667x30" }
      - { series: 'tidewatch_nodes{job="tidewatch", instance="a"}', values: "1000x30" }
    alert_rule_test:
      - { alertname: MarginThin, eval_time: 10m, exp_alerts: [] }
      - alertname: MarginThin
        eval_time: 30m
        exp_alerts:
          - exp_labels: { severity: page, job: tidewatch }
            exp_annotations: { summary: "Over three quarters of the nodes that the valley can spare are not voting." }
  - interval: 1m
    input_series:
      - { series: 'tidewatch_weak_points{job="tidewatch", instance="a"}', values: "3x30" }
      - { series: 'tidewatch_weak_points{job="tidewatch", instance="b"}', values: "0x14 3x15" }
      - { series: 'tidewatch_throttled{job="tidewatch", instance="a"}', values: "0x5 1x1 0x10 1x12" }
    alert_rule_test:
      - { alertname: QuorumHangsOnOneRelay, eval_time: 12m, exp_alerts: [] }
      - { alertname: BackhaulFull, eval_time: 12m, exp_alerts: [] }
      - alertname: QuorumHangsOnOneRelay
        eval_time: 30m
        exp_alerts:
          - exp_labels: { severity: ticket, job: tidewatch }
            exp_annotations: { summary: "The loss of one node or link would cut off the quorum. The nodes' status names it." }
      - alertname: BackhaulFull
        eval_time: 30m
        exp_alerts:
          - exp_labels: { severity: ticket, job: tidewatch }
            exp_annotations: { summary: "A backhaul or a relay is full, and the log runs slower. The nodes' status says where." }
  - interval: 1m
    input_series:
      - { series: 'tidewatch_wait_seconds_count{job="tidewatch", instance="a"}', values: "0+1000x30" }
      - { series: 'tidewatch_wait_seconds_bucket{job="tidewatch", instance="a", le="3.0"}', values: "0+995x10 10930+980x19" }
    alert_rule_test:
      - { alertname: ReadingsLate, eval_time: 10m, exp_alerts: [] }
      - alertname: ReadingsLate
        eval_time: 30m
        exp_alerts:
          - exp_labels: { severity: page, job: tidewatch }
            exp_annotations: { summary: "More than 1% of readings wait over 3 s for their seal." }
  - interval: 1m
    input_series:
      - { series: 'tidewatch_banned_nodes{job="tidewatch", instance="a"}', values: "0x20 1 0x9" }
    alert_rule_test:
      - { alertname: NodeCaughtForging, eval_time: 10m, exp_alerts: [] }
      - alertname: NodeCaughtForging
        eval_time: 30m
        exp_alerts:
          - exp_labels: { severity: ticket, job: tidewatch }
            exp_annotations: { summary: "A node has sent a false signature or proof." }
  - interval: 1m
    input_series:
      - { series: 'tidewatch_equivocating_sensors{job="tidewatch", instance="a"}', values: "0x10 1x20" }
    alert_rule_test:
      - { alertname: SensorEquivocates, eval_time: 10m, exp_alerts: [] }
      - alertname: SensorEquivocates
        eval_time: 30m
        exp_alerts:
          - exp_labels: { severity: ticket, job: tidewatch }
            exp_annotations: { summary: "A sensor has signed two payloads for one number." }
  - interval: 1m
    input_series:
      - { series: 'up{job="tidewatch", instance="a"}', values: "1x10 0x20" }
    alert_rule_test:
      - { alertname: NodeDown, eval_time: 10m, exp_alerts: [] }
      - alertname: NodeDown
        eval_time: 30m
        exp_alerts:
          - exp_labels: { severity: ticket, job: tidewatch, instance: a }
            exp_annotations: { summary: "a does not answer." }
  - interval: 1m
    input_series:
      - { series: 'tidewatch_condition{job="tidewatch", instance="a", condition="healthy"}', values: "1x10 0x20" }
    alert_rule_test:
      - { alertname: NodeUnwell, eval_time: 10m, exp_alerts: [] }
      - alertname: NodeUnwell
        eval_time: 30m
        exp_alerts:
          - exp_labels: { severity: ticket, job: tidewatch, instance: a, condition: healthy }
            exp_annotations: { summary: "a is stale, or has not caught up." }
  - interval: 1m
    input_series:
      - { series: 'tidewatch_uptime_seconds{job="tidewatch", instance="a"}', values: "0+60x20 9 8 7 6 5 4 3 2 1 0" }
    alert_rule_test:
      - { alertname: NodeRestarting, eval_time: 10m, exp_alerts: [] }
      - alertname: NodeRestarting
        eval_time: 30m
        exp_alerts:
          - exp_labels: { severity: ticket, job: tidewatch, instance: a }
            exp_annotations: { summary: "a keeps restarting." }
  - interval: 1m
    input_series:
      - { series: 'tidewatch_revocation_lists_due{job="tidewatch", instance="a"}', values: "0x10 1x20" }
    alert_rule_test:
      - { alertname: RevocationListDue, eval_time: 10m, exp_alerts: [] }
      - alertname: RevocationListDue
        eval_time: 30m
        exp_alerts:
          - exp_labels: { severity: ticket, job: tidewatch, instance: a }
            exp_annotations: { summary: "a has a revocation list that is missing, has expired or soon will." }
  - interval: 1m
    input_series:
      - { series: 'tidewatch_submitted_entries_total{job="tidewatch", instance="a", outcome="overloaded"}', values: "0x10 1+1x19" }
    alert_rule_test:
      - { alertname: NodeOverloaded, eval_time: 10m, exp_alerts: [] }
      - alertname: NodeOverloaded
        eval_time: 30m
        exp_alerts:
          - exp_labels: { severity: ticket, job: tidewatch, instance: a, outcome: overloaded }
            exp_annotations: { summary: "a is turning readings away." }
  - interval: 1m
    input_series:
      - { series: 'tidewatch_disk_free_bytes{job="tidewatch", instance="a"}', values: "1e12x10 1e6x20" }
      - { series: 'tidewatch_logged_bytes_total{job="tidewatch", instance="a"}', values: "0+12000000x30" }
    alert_rule_test:
      - { alertname: DiskFilling, eval_time: 10m, exp_alerts: [] }
      - alertname: DiskFilling
        eval_time: 30m
        exp_alerts:
          - exp_labels: { severity: ticket, job: tidewatch, instance: a }
            exp_annotations: { summary: "a has less than a week of disk left." }
  - interval: 1m
    input_series:
      - { series: 'tidewatch_disk_free_bytes{job="tidewatch", instance="a"}', values: "5e10x30" }
      - { series: 'tidewatch_logged_bytes_total{job="tidewatch", instance="a"}', values: "0+12000000x30" }
      - { series: 'tidewatch_log_entries{job="tidewatch", instance="a"}', values: "9000000+120000x30" }
      - { series: 'tidewatch_log_floor_entries{job="tidewatch", instance="a"}', values: "0+120000x30" }
    alert_rule_test:
      - { alertname: DiskFilling, eval_time: 30m, exp_alerts: [] }
  - interval: 1m
    input_series:
      - { series: 'tidewatch_archives{job="tidewatch", instance="a"}', values: "3x30" }
      - { series: 'tidewatch_needed_archives{job="tidewatch", instance="a"}', values: "2x30" }
      - { series: 'tidewatch_sound_archives{job="tidewatch", instance="a"}', values: "3x10 1x20" }
    alert_rule_test:
      - { alertname: ArchiveFailing, eval_time: 10m, exp_alerts: [] }
      - { alertname: HistoryPilingUp, eval_time: 10m, exp_alerts: [] }
      - alertname: ArchiveFailing
        eval_time: 30m
        exp_alerts:
          - exp_labels: { severity: ticket, job: tidewatch }
            exp_annotations: { summary: "A node finds an archive down, stuck, behind, damaged or false." }
      - alertname: HistoryPilingUp
        eval_time: 30m
        exp_alerts:
          - exp_labels: { severity: page, job: tidewatch }
            exp_annotations: { summary: "Too few archives are sound, so nodes keep all history, and what they have dropped is at risk." }
  - interval: 1m
    input_series:
      - { series: 'tidewatch_damaged_pieces{job="tidewatch", instance="a"}', values: "0x30" }
      - { series: 'tidewatch_mended_pieces_total{job="tidewatch", instance="a"}', values: "0x10 1x20" }
    alert_rule_test:
      - { alertname: DiskRotting, eval_time: 10m, exp_alerts: [] }
      - alertname: DiskRotting
        eval_time: 30m
        exp_alerts:
          - exp_labels: { severity: ticket, job: tidewatch, instance: a }
            exp_annotations: { summary: "a has found damage in its log." }
  - interval: 1m
    input_series:
      - { series: 'tidewatch_log_time_seconds{job="tidewatch", instance="a"}', values: "0+60x10 600x20" }
      - { series: 'tidewatch_clock_seconds{job="tidewatch", instance="a"}', values: "0+60x10 0x20" }
    alert_rule_test:
      - { alertname: LogTimeWrong, eval_time: 10m, exp_alerts: [] }
      - { alertname: NodeClockWrong, eval_time: 20m, exp_alerts: [] }
      - alertname: LogTimeWrong
        eval_time: 20m
        exp_alerts:
          - exp_labels: { severity: page }
            exp_annotations: { summary: "The log's time is wrong or stands still. Check the nodes' clocks." }
      - alertname: NodeClockWrong
        eval_time: 30m
        exp_alerts:
          - exp_labels: { severity: ticket, job: tidewatch, instance: a }
            exp_annotations: { summary: "a has a wrong time of day, or none." }
  - interval: 1m
    input_series:
      - { series: 'tidewatch_rule_state{rule="ford", state="alert", instance="a"}', values: "0x10 1x20" }
    alert_rule_test:
      - { alertname: RuleAlerting, eval_time: 10m, exp_alerts: [] }
      - alertname: RuleAlerting
        eval_time: 30m
        exp_alerts:
          - exp_labels: { severity: page, rule: ford }
            exp_annotations: { summary: "The rule ford has raised an alert." }
  - interval: 1m
    input_series:
      - { series: 'tidewatch_rule_state{rule="ford", state="unknown", instance="a"}', values: "0x10 1x20" }
    alert_rule_test:
      - { alertname: RuleUnknown, eval_time: 10m, exp_alerts: [] }
      - alertname: RuleUnknown
        eval_time: 30m
        exp_alerts:
          - exp_labels: { severity: ticket, rule: ford }
            exp_annotations: { summary: "The rule ford lacks the readings to tell a flood." }
  - interval: 1m
    input_series:
      - { series: 'tidewatch_gauge_silent{gauge="ford", instance="a"}', values: "0x10 1x20" }
    alert_rule_test:
      - { alertname: GaugeSilent, eval_time: 10m, exp_alerts: [] }
      - alertname: GaugeSilent
        eval_time: 30m
        exp_alerts:
          - exp_labels: { severity: ticket, gauge: ford }
            exp_annotations: { summary: "ford has missed two readings." }
  - interval: 1m
    input_series:
      - { series: 'tidewatch_rules_failing{instance="a"}', values: "0x10 1x20" }
    alert_rule_test:
      - { alertname: RiverUnseen, eval_time: 10m, exp_alerts: [] }
      - alertname: RiverUnseen
        eval_time: 30m
        exp_alerts:
          - exp_labels: { severity: page }
            exp_annotations: { summary: "No node reports on the river, or none can run its rules." }

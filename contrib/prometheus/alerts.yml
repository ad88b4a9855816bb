# Example alerts. None means that mail is held up: without its node a relay
# delivers everything. "critical" means that it is not filtering, or not counting.
groups:
  - name: tallyfold
    rules:
      - alert: TallyfoldDown
        expr: up{job="tallyfold"} == 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: The node does not answer. See journalctl -u tallyfold.

      - alert: TallyfoldStale
        # An average, so that a node which keeps going in and out is noticed too.
        expr: avg_over_time(tallyfold_stale[5m]) > 0.5
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: The node is stale, so bulk mail passes. Run tallyfold doctor.

      - alert: TallyfoldDiskFailed
        expr: tallyfold_disk_failed == 1
        labels: {severity: critical}
        annotations:
          summary: The node cannot write its log. Free some space and restart it.

      - alert: TallyfoldFewNeighbours
        expr: tallyfold_heard / tallyfold_neighbours < 0.6
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: Few neighbours answer, and under half the node goes stale. Run tallyfold doctor.

      - alert: TallyfoldClockOff
        expr: tallyfold_update_lag_seconds < -2 or tallyfold_update_lag_seconds > 5
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: The clock is out of step with the network's. Check the time service.

      - alert: TallyfoldShortOfCPU
        expr: rate(tallyfold_late_ticks_total[5m]) / rate(tallyfold_ticks_total[5m]) > 0.1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: The node cannot keep up with its tick. Give it more CPU.

      - alert: TallyfoldDroppingWork
        expr: sum without (queue) (rate(tallyfold_queue_dropped_total[5m])) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: A queue stays full, from overload or a flood by liars. tallyfold status names it.

      - alert: TallyfoldHoldingMailBack
        expr: avg_over_time(tallyfold_held_back_reports[2m]) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The network cannot carry this node's mail as fast as it comes, so it counts late. Run tallyfold doctor.

      - alert: TallyfoldDiskBudgetFilling
        expr: tallyfold_budget_used > 0.75
        labels: {severity: critical}
        annotations:
          summary: Reports take most of their disk budget, and the node will soon refuse mail. Run tallyfold doctor.

      - alert: TallyfoldRefusingMail
        expr: rate(tallyfold_observations_refused_total[5m]) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: Mail comes faster than a node takes it, so some is not counted.

      - alert: TallyfoldReportsNotSaved
        expr: min_over_time(tallyfold_pending_reports[15m]) > 0 and increase(tallyfold_reports_saved_total[15m]) == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The network is not saving this node's reports. Run tallyfold doctor.

      - alert: TallyfoldRestarting
        expr: changes(process_start_time_seconds{job="tallyfold"}[30m]) > 3
        labels: {severity: warning}
        annotations:
          summary: The node keeps restarting. See journalctl -u tallyfold.

  - name: tallyfold-mail
    rules:
      - alert: TallyfoldMilterDown
        expr: up{job="tallyfold-milter"} == 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: Mail passes unchecked and uncounted. See journalctl -u tallyfold-milter.

      - alert: TallyfoldMilterGetsNoAnswer
        # An hour, since a small relay may have no mail for minutes.
        expr: >
          sum without (status) (rate(tallyfold_milter_messages_total{status="unavailable"}[1h]))
          / sum without (status) (rate(tallyfold_milter_messages_total[1h])) > 0.1
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: The milter cannot reach its node. Its log says why.

      - alert: TallyfoldMailNotCounted
        expr: >
          rate(tallyfold_mail_not_counted_total[1h])
          / (rate(tallyfold_mail_not_counted_total[1h]) + rate(tallyfold_mail_counted_total[1h])) > 0.1
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: Mail is checked, but adds nothing to the network's counts. tallyfold status says why.

  - name: tallyfold-authority
    rules:
      - alert: TallyfoldAuthorityDown
        expr: up{job="tallyfold-authority"} == 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: The authority does not answer. See journalctl -u tallyfold-authority.

      - alert: TallyfoldQuorumLost
        expr: tallyfold_authority_voters < tallyfold_authority_quorum
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: Nobody can join, leave or be dropped. tallyfold authority status says who is missing.

      - alert: TallyfoldAuthorityWaiting
        expr: tallyfold_authority_waking == 1 or tallyfold_authority_cut_off == 1
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: The authority cannot vote yet, or can drop nobody. See tallyfold authority status.

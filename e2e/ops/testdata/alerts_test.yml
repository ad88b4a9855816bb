# For promtool: every alert fires for the sick node, and none for the one
# that is well, though a third of its neighbours are silent and it restarts once.
rule_files:
  - ../../../contrib/prometheus/alerts.yml

tests:
  - interval: 1m
    input_series:
      - {series: 'up{job="tallyfold", instance="well"}', values: '1x40'}
      - {series: 'tallyfold_stale{job="tallyfold", instance="well"}', values: '0x30 1 0x10'}
      - {series: 'tallyfold_disk_failed{job="tallyfold", instance="well"}', values: '0x40'}
      - {series: 'tallyfold_heard{job="tallyfold", instance="well"}', values: '43x40'}
      - {series: 'tallyfold_neighbours{job="tallyfold", instance="well"}', values: '64x40'}
      - {series: 'tallyfold_update_lag_seconds{job="tallyfold", instance="well"}', values: '0.3x40'}
      - {series: 'tallyfold_late_ticks_total{job="tallyfold", instance="well"}', values: '0+1x40'}
      - {series: 'tallyfold_ticks_total{job="tallyfold", instance="well"}', values: '0+600x40'}
      - {series: 'tallyfold_pending_reports{job="tallyfold", instance="well"}', values: '50x40'}
      - {series: 'tallyfold_reports_saved_total{job="tallyfold", instance="well"}', values: '0+800x40'}
      - {series: 'tallyfold_queue_dropped_total{job="tallyfold", instance="well", queue="reports"}', values: '0x28 90x12'}
      - {series: 'tallyfold_observations_refused_total{job="tallyfold", instance="well"}', values: '0x40'}
      - {series: 'tallyfold_held_back_reports{job="tallyfold", instance="well"}', values: '0x30 700 0x10'}
      - {series: 'tallyfold_budget_used{job="tallyfold", instance="well"}', values: '0.4x40'}
      - {series: 'process_start_time_seconds{job="tallyfold", instance="well"}', values: '1x20 2x20'}

      - {series: 'up{job="tallyfold", instance="sick"}', values: '1x20 0x20'}
      - {series: 'tallyfold_stale{job="tallyfold", instance="sick"}', values: '1x40'}
      - {series: 'tallyfold_disk_failed{job="tallyfold", instance="sick"}', values: '1x40'}
      - {series: 'tallyfold_heard{job="tallyfold", instance="sick"}', values: '35x40'}
      - {series: 'tallyfold_neighbours{job="tallyfold", instance="sick"}', values: '64x40'}
      - {series: 'tallyfold_update_lag_seconds{job="tallyfold", instance="sick"}', values: '-4x40'}
      - {series: 'tallyfold_late_ticks_total{job="tallyfold", instance="sick"}', values: '0+100x40'}
      - {series: 'tallyfold_ticks_total{job="tallyfold", instance="sick"}', values: '0+600x40'}
      - {series: 'tallyfold_pending_reports{job="tallyfold", instance="sick"}', values: '50x40'}
      - {series: 'tallyfold_reports_saved_total{job="tallyfold", instance="sick"}', values: '7x40'}
      - {series: 'tallyfold_queue_dropped_total{job="tallyfold", instance="sick", queue="reports"}', values: '0+90x40'}
      - {series: 'tallyfold_observations_refused_total{job="tallyfold", instance="sick"}', values: '0+90x40'}
      - {series: 'tallyfold_held_back_reports{job="tallyfold", instance="sick"}', values: '700x40'}
      - {series: 'tallyfold_budget_used{job="tallyfold", instance="sick"}', values: '0.8x40'}
      - {series: 'process_start_time_seconds{job="tallyfold", instance="sick"}', values: '0+1x40'}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertstate="firing"})
        eval_time: 33m
        exp_samples:
          - {labels: '{instance="sick"}', value: 12}

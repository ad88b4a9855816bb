# For promtool: these alerts fire for the sick and the dead, though mail comes only every twenty minutes.
# None does for a site whose programs restart once, and so miss a few messages.
rule_files:
  - ../../../contrib/prometheus/alerts.yml

tests:
  - interval: 1m
    input_series:
      - {series: 'up{job="tallyfold-milter", instance="well"}', values: '1x78 0 0 1x10'}
      - {series: 'up{job="tallyfold-authority", instance="well"}', values: '1x78 0 0 1x10'}
      - {series: 'tallyfold_milter_messages_total{instance="well", status="not_popular"}', values: '0+10x90'}
      - {series: 'tallyfold_milter_messages_total{instance="well", status="unavailable"}', values: '0x60 10x30'}
      - {series: 'tallyfold_mail_counted_total{instance="well"}', values: '0+10x90'}
      - {series: 'tallyfold_mail_not_counted_total{instance="well"}', values: '0x60 10x30'}
      - {series: 'tallyfold_authority_voters{instance="well"}', values: '3x75 2x5 3x10'}
      - {series: 'tallyfold_authority_quorum{instance="well"}', values: '3x90'}
      - {series: 'tallyfold_authority_waking{instance="well"}', values: '0x75 1x5 0x10'}

      - {series: 'up{job="tallyfold-milter", instance="dead"}', values: '1x60 0x30'}
      - {series: 'up{job="tallyfold-authority", instance="dead"}', values: '1x60 0x30'}

      - {series: 'tallyfold_milter_messages_total{instance="sick", status="not_popular"}', values: '5x90'}
      - {series: 'tallyfold_milter_messages_total{instance="sick", status="unavailable"}', values: '0x40 1x20 2x30'}
      - {series: 'tallyfold_mail_counted_total{instance="sick"}', values: '5x90'}
      - {series: 'tallyfold_mail_not_counted_total{instance="sick"}', values: '0x40 1x20 2x30'}
      - {series: 'tallyfold_authority_voters{instance="sick"}', values: '2x90'}
      - {series: 'tallyfold_authority_quorum{instance="sick"}', values: '3x90'}
      - {series: 'tallyfold_authority_waking{instance="sick"}', values: '1x90'}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertstate="firing"})
        eval_time: 80m
        exp_samples:
          - {labels: '{instance="dead"}', value: 2}
          - {labels: '{instance="sick"}', value: 4}

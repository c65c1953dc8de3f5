# promtool test rules alerts.test.yml
rule_files: [alerts.yml]
tests:
  - name: only a running join that will end after its deadline is late
    interval: 1m
    input_series:
      - { series: 'lazyjoin_join_running{table="late"}', values: 1x10 }
      - { series: 'lazyjoin_join_end_timestamp_seconds{table="late"}', values: 9000x10 }
      - { series: 'lazyjoin_join_deadline_timestamp_seconds{table="late"}', values: 7200x10 }
      - { series: 'lazyjoin_join_running{table="early"}', values: 1x10 }
      - { series: 'lazyjoin_join_end_timestamp_seconds{table="early"}', values: 6000x10 }
      - { series: 'lazyjoin_join_deadline_timestamp_seconds{table="early"}', values: 7200x10 }
      - { series: 'lazyjoin_join_running{table="ended"}', values: 0x10 }
      - { series: 'lazyjoin_join_deadline_timestamp_seconds{table="ended"}', values: 60x10 }
    alert_rule_test:
      - alertname: LazyjoinJoinLate
        eval_time: 10m
        exp_alerts:
          - exp_labels: { severity: page, table: late }
            exp_annotations:
              summary: The join into late will miss its deadline. The page says why.

  - name: a change of leader is quiet, and the lack of one is not
    interval: 1m
    input_series:
      - { series: 'lazyjoin_leader{instance="a"}', values: 1 1 0x8 }
      - { series: 'lazyjoin_leader{instance="b"}', values: 0 0 1 1 1 0x5 }
    alert_rule_test:
      - { alertname: LazyjoinNoLeader, eval_time: 4m, exp_alerts: [] }
      - alertname: LazyjoinNoLeader
        eval_time: 8m
        exp_alerts:
          - exp_labels: { severity: page }
            exp_annotations:
              summary: No coordinator leads, so no job can commit.

# promtool test rules alerts.test.yml
# An hour with at most a passing hiccup raises nothing. Then everything goes wrong, and every alert fires.
rule_files: [alerts.yml]
tests:
  - interval: 1m
    input_series:
      - {series: 'up{job="tensorkeel",instance="gpu-17"}', values: 1x59 0x60}
      - {series: 'tensorkeel_ready{job="tensorkeel",instance="gpu-17"}', values: 1x59 0x60}
      - {series: 'tensorkeel_directory_exposed_shards{job="tensorkeel",instance="gpu-17"}', values: 0x59 4x60}
      - {series: 'tensorkeel_weights_unsettled_shards{job="tensorkeel",instance="gpu-17"}', values: 0x59 9x60}
      - {series: 'tensorkeel_weights_lost_versions{job="tensorkeel",instance="gpu-17"}', values: 0x29 1 0x28 1x60}
      - {series: 'tensorkeel_weights_lost_versions{job="tensorkeel",instance="gpu-18"}', values: 0x120}
      - {series: 'tensorkeel_weights_unreachable_versions{job="tensorkeel",instance="gpu-17"}', values: 0x29 1 0x28 2x60}
      - {series: 'tensorkeel_metadata_failures_total{job="tensorkeel",instance="gpu-17"}', values: 0x29 3x29 3+5x60}
      - {series: 'tensorkeel_takeovers_total{job="tensorkeel",instance="gpu-17"}', values: 0x29 4x29 4+1x60}
      - {series: 'tensorkeel_turn_wait_seconds_bucket{job="tensorkeel",instance="gpu-17",le="0.262144"}', values: 0+100x59 5990+90x60}
      - {series: 'tensorkeel_turn_wait_seconds_bucket{job="tensorkeel",instance="gpu-17",le="0.524288"}', values: 0+100x59 5990+90x60}
      - {series: 'tensorkeel_turn_wait_seconds_bucket{job="tensorkeel",instance="gpu-17",le="+Inf"}', values: 0+100x120}
      - {series: 'tensorkeel_session_blocks_total{job="tensorkeel",instance="gpu-17",outcome="missed"}', values: 0+1x59 60+50x60}
      - {series: 'tensorkeel_session_blocks_total{job="tensorkeel",instance="gpu-17",outcome="found"}', values: 0+1000x120}
      - {series: 'tensorkeel_call_errors_total{job="tensorkeel",instance="gpu-17",error="full"}', values: 0x59 0+5x60}
      - {series: 'tensorkeel_damaged_chunks_total{job="tensorkeel",instance="gpu-17"}', values: 0x89 1x30}
      - {series: 'tensorkeel_disk_failed_drives{job="tensorkeel",instance="gpu-17"}', values: 0x59 1x60}
      - {series: 'tensorkeel_disk_slow_drives{job="tensorkeel",instance="gpu-17"}', values: 0x29 1 0x89}
      - {series: 'tensorkeel_disk_fragments{job="tensorkeel",instance="gpu-17"}', values: 1000x120}
      - {series: 'tensorkeel_disk_chunks_lacking_parity{job="tensorkeel",instance="gpu-17"}', values: 5x29 1000x9 5x19 200x60}
      - {series: 'tensorkeel_disk_errors_total{job="tensorkeel",instance="gpu-17"}', values: 0x29 1x90}
      - {series: 'tensorkeel_disk_written_bytes_total{job="tensorkeel",instance="gpu-17"}', values: 0+1000x120}
      - {series: 'tensorkeel_disk_unwritten_bytes_total{job="tensorkeel",instance="gpu-17"}', values: 0x59 0+500x60}
      - {series: 'tensorkeel_certificate_expiry_timestamp_seconds{job="tensorkeel",instance="gpu-17"}', values: 0x29 2596000x90}
    promql_expr_test:
      - expr: max_over_time(ALERTS{alertstate="firing"}[59m])
        eval_time: 59m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 110m
        exp_samples:
          - {labels: '{alertname="TensorkeelNodeDown"}', value: 1}
          - {labels: '{alertname="TensorkeelNodeNotReady"}', value: 1}
          - {labels: '{alertname="TensorkeelShardsLackBackups"}', value: 1}
          - {labels: '{alertname="TensorkeelWeightsShortOfACopy"}', value: 1}
          - {labels: '{alertname="TensorkeelWeightsLost"}', value: 1}
          - {labels: '{alertname="TensorkeelWeightsOutOfReach"}', value: 1}
          - {labels: '{alertname="TensorkeelEtcdUnavailable"}', value: 1}
          - {labels: '{alertname="TensorkeelRepeatedTakeovers"}', value: 1}
          - {labels: '{alertname="TensorkeelSlowTurns"}', value: 1}
          - {labels: '{alertname="TensorkeelSessionsMiss"}', value: 1}
          - {labels: '{alertname="TensorkeelMemoryPinned"}', value: 1}
          - {labels: '{alertname="TensorkeelMemoryRot"}', value: 1}
          - {labels: '{alertname="TensorkeelDriveInTrouble"}', value: 1}
          - {labels: '{alertname="TensorkeelChunksLackParity"}', value: 1}
          - {labels: '{alertname="TensorkeelBlocksNotWritten"}', value: 1}
          - {labels: '{alertname="TensorkeelCertificateExpires"}', value: 1}

  # By keys, new blocks are missed all the time and raise nothing. Lost ones do.
  - interval: 1m
    input_series:
      - {series: 'tensorkeel_key_blocks_total{job="tensorkeel",outcome="found"}', values: 0+1000x120}
      - {series: 'tensorkeel_key_blocks_total{job="tensorkeel",outcome="missed"}', values: 0+300x120}
      - {series: 'tensorkeel_key_blocks_total{job="tensorkeel",outcome="shed"}', values: 0x120}
      - {series: 'tensorkeel_lost_key_blocks_total{job="tensorkeel"}', values: 0x59 0+50x60}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 59m, exp_samples: []}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 110m
        exp_samples: [{labels: '{alertname="TensorkeelSessionsMiss"}', value: 1}]

  # An engine's short loss of its node raises nothing, and nor do a few failed saves.
  - interval: 1m
    input_series:
      - {series: 'vllm:tensorkeel_sharing{instance="a"}', values: 1x20 0x5 1x33 0x60}
      - {series: 'sglang:tensorkeel_sharing{instance="b"}', values: 1x59 0x60}
      - {series: 'vllm:tensorkeel_saved_pages_total{instance="c"}', values: 0+100x120}
      - {series: 'vllm:tensorkeel_unsaved_pages_total{instance="c"}', values: 0+1x59 60+50x60}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 59m, exp_samples: []}
      - {expr: 'ALERTS{alertstate="firing"}', eval_time: 26m, exp_samples: []}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 110m
        exp_samples:
          - {labels: '{alertname="TensorkeelEngineNotSharing"}', value: 2}
          - {labels: '{alertname="TensorkeelEngineLosesSaves"}', value: 1}

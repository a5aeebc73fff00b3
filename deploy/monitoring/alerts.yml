# Prometheus alerts for nodes that are scraped under the job "tensorkeel". docs/runbook.md says what to do about each.
groups:
  - name: tensorkeel
    rules:
      - alert: TensorkeelNodeDown
        expr: up{job="tensorkeel"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer. Restart it, or forget it if it is gone for good."

      - alert: TensorkeelNodeNotReady
        expr: tensorkeel_ready == 0 unless tensorkeel_draining == 1
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} sees a shard without an owner or a backup."

      - alert: TensorkeelShardsLackBackups
        expr: sum by (job) (tensorkeel_directory_exposed_shards) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} shards lack a backup, so one more failure can lose their sessions."

      - alert: TensorkeelWeightsShortOfACopy
        expr: sum by (job) (tensorkeel_weights_unsettled_shards) > 0
        for: 15m
        labels: {severity: critical}
        annotations:
          summary: "Saved weights have only one copy, and repair is not keeping up. Take no holder away."

      - alert: TensorkeelWeightsLost
        expr: max by (job) (tensorkeel_weights_lost_versions) > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} saved versions have no copy left, and their loads miss. `tensorkeel status` names them."

      - alert: TensorkeelWeightsOutOfReach
        expr: max by (job) (tensorkeel_weights_unreachable_versions) > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "No holder of {{ $value }} saved versions answers. Keep those hosts' disks, and start their nodes."

      - alert: TensorkeelEtcdUnavailable
        expr: sum by (job) (increase(tensorkeel_metadata_failures_total[2m])) > 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "Nodes cannot use etcd. Turns go on, but no shard can change hands and nothing can be published."

      - alert: TensorkeelRepeatedTakeovers
        expr: sum by (job) (increase(tensorkeel_takeovers_total[10m])) > 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "Owners keep losing their shards. Look for stalls that outlast the lease."

      - alert: TensorkeelSlowTurns
        expr: histogram_quantile(0.99, sum by (job, le) (rate(tensorkeel_turn_wait_seconds_bucket[5m]))) > 0.5
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "One turn in a hundred waits for more than half a second."

      - alert: TensorkeelSessionsMiss
        expr: >
          sum by (job) (rate(tensorkeel_session_blocks_total{outcome=~"missed|shed"}[10m]))
          / sum by (job) (rate(tensorkeel_session_blocks_total[10m])) > 0.01
          or
          (sum by (job) (rate(tensorkeel_lost_key_blocks_total[10m])) + sum by (job) (rate(tensorkeel_key_blocks_total{outcome="shed"}[10m])))
          / sum by (job) (rate(tensorkeel_key_blocks_total[10m])) > 0.01
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Engines recompute more than 1% of the blocks that they have stored. Memory is short, or nodes are failing."

      - alert: TensorkeelMemoryPinned
        expr: rate(tensorkeel_call_errors_total{error="full"}[5m]) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} refuses calls for lack of room. Look for an engine that keeps its views."

      - alert: TensorkeelMemoryRot
        expr: increase(tensorkeel_damaged_chunks_total[1h]) > 0
        labels: {severity: critical}
        annotations:
          summary: "Blocks changed in the memory of {{ $labels.instance }}. Suspect its RAM, or an engine that writes astray."

      - alert: TensorkeelDriveInTrouble
        expr: tensorkeel_disk_failed_drives + tensorkeel_disk_slow_drives > 0 or increase(tensorkeel_disk_errors_total[5m]) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "A drive of {{ $labels.instance }} is slow or failing. Its fragments are read around."

      # A few always do, since full drives do not all evict at the same moment.
      - alert: TensorkeelChunksLackParity
        expr: sum by (job) (tensorkeel_disk_chunks_lacking_parity) / sum by (job) (tensorkeel_disk_fragments) > 0.01
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value | humanizePercentage }} of the chunks on the drives lack parity. Losing another host may lose sessions."

      - alert: TensorkeelBlocksNotWritten
        expr: >
          sum by (job) (rate(tensorkeel_disk_unwritten_bytes_total[10m]))
          / sum by (job) (rate(tensorkeel_disk_written_bytes_total[10m])) > 0.1
        for: 30m
        labels: {severity: info}
        annotations:
          summary: "Many new blocks are not written to disk, so their sessions are recomputed once memory has evicted them."

      - alert: TensorkeelCertificateExpires
        expr: (tensorkeel_certificate_expiry_timestamp_seconds > 0) - time() < 30 * 86400
        labels: {severity: critical}
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires within 30 days, and nobody will talk to it then."

      # These two read the engines' own metrics, under any job.
      - alert: TensorkeelEngineNotSharing
        expr: vllm:tensorkeel_sharing == 0 or sglang:tensorkeel_sharing == 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The engine {{ $labels.instance }} runs without the shared cache: its node does not answer, or its weights are unknown. Its log says which."

      - alert: TensorkeelEngineLosesSaves
        expr: >
          rate(vllm:tensorkeel_unsaved_pages_total[10m])
          / (rate(vllm:tensorkeel_saved_pages_total[10m]) + rate(vllm:tensorkeel_unsaved_pages_total[10m])) > 0.1
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value | humanizePercentage }} of the saves of the engine {{ $labels.instance }} fail or are shed. Run `tensorkeel explain request`."

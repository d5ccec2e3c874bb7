# Every controller replica reports the whole fabric, so each rule aggregates the instance label away.
groups:
  - name: zinnia-control-plane
    rules:
      - alert: ZinniaControllerDown
        expr: up{job="zinnia"} == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Controller {{ $labels.instance }} does not answer."
      - alert: ZinniaNoStoreQuorum
        expr: max(zinnia_store_quorum) == 0 or absent(zinnia_store_quorum)
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: No controller reaches a store quorum, so nothing can move or be repaired.
      - alert: ZinniaStoreAlarm
        expr: max(zinnia_store_alarms) > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: The store refuses writes after an etcd alarm, which `zinnia status` names.
      - alert: ZinniaCertificateExpiring
        expr: min by (role, name) (zinnia_certificate_expiry_timestamp_seconds) - time() < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.role }} {{ $labels.name }} expires within 30 days."
      - alert: ZinniaSwitchDown
        expr: >-
          max by (switch, site) (zinnia_switch_connected) == 0
          and max by (switch, site)
          (zinnia_switch_schedulable unless on (instance) zinnia:outdated_controller) == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Switch {{ $labels.switch }} is down, and is neither cordoned nor on standby."
      - alert: ZinniaSwitchBusy
        expr: max by (switch, site) (zinnia_switch_cpu_utilization_ratio) > 0.9
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The packet thread of {{ $labels.switch }} is over 90% busy."
      - alert: ZinniaMovePauseLong
        expr: >-
          max(increase(zinnia_move_pause_seconds_count[15m])
          - ignoring (le) increase(zinnia_move_pause_seconds_bucket{le="0.1"}[15m])) > 0
        labels: {severity: warning}
        annotations:
          summary: A move paused its vswitch for over 100 ms.

  - name: zinnia-slices
    rules:
      # It has no quorum while another has one, so its placements and slices may be out of date.
      - record: zinnia:outdated_controller
        expr: zinnia_store_quorum < scalar(max(zinnia_store_quorum))
      # It is outdated, and each of its switches also reports to a controller with a quorum.
      # Any other outdated one may be the only observer of a slice in a minority partition.
      - record: zinnia:redundant_controller
        expr: >-
          zinnia:outdated_controller unless on (instance) (zinnia_switch_connected == 1
          unless on (switch) (zinnia_switch_connected == 1 and on (instance) zinnia_store_quorum == 1))
      - alert: ZinniaVSwitchUnavailable
        # The second operand excludes deleted vswitches.
        expr: >-
          min by (slice, vswitch, shard) (zinnia_vswitch_health{health="unavailable"}
          unless on (instance) zinnia:redundant_controller) == 1
          and on (slice, vswitch, shard)
          (zinnia_vswitch_health unless on (instance) zinnia:outdated_controller)
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: >-
            {{ $labels.slice }}/{{ $labels.vswitch }}{{ with $labels.shard }}:{{ . }}{{ end }}
            forwards no packets.
      - alert: ZinniaVSwitchDegraded
        # A controller that is cut off from the primary reports `unavailable` instead.
        expr: >-
          max by (slice, vswitch, shard) (zinnia_vswitch_health{health="degraded"}
          unless on (instance) zinnia:redundant_controller) == 1
          and min by (slice, vswitch, shard)
          (sum without (health) (zinnia_vswitch_health{health=~"degraded|unavailable"})
          unless on (instance) zinnia:redundant_controller) == 1
          and on (slice, vswitch, shard)
          (zinnia_vswitch_health unless on (instance) zinnia:outdated_controller)
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: >-
            {{ $labels.slice }}/{{ $labels.vswitch }}{{ with $labels.shard }}:{{ . }}{{ end }}
            lacks a backup.
      - alert: ZinniaStateLost
        expr: max by (slice, vswitch) (zinnia_vswitch_state_lost_timestamp_seconds) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.slice }}/{{ $labels.vswitch }} lost its state."
      - alert: ZinniaContractAtRisk
        expr: max by (kind, name) (zinnia_contract_at_risk) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The contracts on {{ $labels.kind }} {{ $labels.name }} exceed its capacity."
      - alert: ZinniaAttachmentDown
        expr: >-
          max by (slice, attachment)
          (zinnia_attachment_ready unless on (instance) zinnia:redundant_controller) == 0
          and on (slice, attachment)
          (zinnia_attachment_ready unless on (instance) zinnia:outdated_controller)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Attachment {{ $labels.attachment }} of {{ $labels.slice }} is not ready."
      - alert: ZinniaAttachmentStalled
        # On a lossy path, an occasional packet interrupts the stall.
        # An outdated controller counts only if the attachment exists, and is not ready elsewhere.
        expr: >-
          max by (slice, attachment) (max_over_time(zinnia_attachment_stalled[30s])
          unless on (instance) zinnia:outdated_controller) == 1
          or (max by (slice, attachment) (max_over_time(zinnia_attachment_stalled[30s])
          unless on (instance) zinnia:redundant_controller) == 1
          and max by (slice, attachment)
          (zinnia_attachment_ready unless on (instance) zinnia:outdated_controller) == 0)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The link from attachment {{ $labels.attachment }} of {{ $labels.slice }} stalls."
      - alert: ZinniaReplicationLag
        expr: max by (slice, vswitch) (zinnia_vswitch_replication_lag_bytes) > 32 * 1024 * 1024
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "A backup of {{ $labels.slice }}/{{ $labels.vswitch }} is over 32 MiB behind."
      - alert: ZinniaFlowTableNearlyFull
        expr: >-
          sum without (shard) (max by (slice, vswitch, shard, function) (zinnia_function_flows))
          / on (slice) group_left max by (slice)
          (zinnia_slice_flow_limit unless on (instance) zinnia:outdated_controller) > 0.9
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.function }} of {{ $labels.slice }} holds over 90% of its flow limit."
      - alert: ZinniaNatPortsNearlyExhausted
        expr: >-
          max by (slice, vswitch, function)
          (sum without (state) (zinnia_nat_ports) / zinnia_nat_pool_ports) > 0.8
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.function }} of {{ $labels.slice }} uses over 80% of its ports."
      - alert: ZinniaFunctionFault
        # The series first appears with a positive value, which increase() does not see.
        expr: >-
          max by (slice, endpoint) (increase(zinnia_drops_total{reason="function_fault"}[1h]) > 0 or
          (zinnia_drops_total{reason="function_fault"} unless zinnia_drops_total offset 1h))
        labels: {severity: critical}
        annotations:
          summary: "A packet crashed a function of {{ $labels.slice }}/{{ $labels.endpoint }}."
      - alert: ZinniaDropsAtLimit
        expr: >-
          max by (slice, endpoint, reason) (rate(zinnia_drops_total{reason=~
          "queue_full|rate_limit|table_full|memory_limit|new_flow_rate|nat_ports_exhausted"}[5m])) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.slice }}/{{ $labels.endpoint }} drops packets as {{ $labels.reason }}."

# Input of `promtool test rules`.
rule_files: [../../packaging/prometheus/alerts.yml]
tests:
  - name: a stopped switch alerts unless it is on standby or reaches another controller
    interval: 1m
    input_series:
      - {series: 'zinnia_switch_connected{instance="c1",switch="down",site="a"}', values: 0x5}
      - {series: 'zinnia_switch_schedulable{instance="c1",switch="down",site="a"}', values: 1x5}
      - {series: 'zinnia_switch_connected{instance="c1",switch="standby",site="a"}', values: 0x5}
      - {series: 'zinnia_switch_schedulable{instance="c1",switch="standby",site="a"}', values: 0x5}
      - {series: 'zinnia_switch_connected{instance="c1",switch="cut",site="a"}', values: 0x5}
      - {series: 'zinnia_switch_connected{instance="c2",switch="cut",site="a"}', values: 1x5}
      - {series: 'zinnia_switch_schedulable{instance="c1",switch="cut",site="a"}', values: 1x5}
    alert_rule_test:
      - {alertname: ZinniaSwitchDown, eval_time: 30s, exp_alerts: []}
      - alertname: ZinniaSwitchDown
        eval_time: 2m
        exp_alerts:
          - exp_labels: {severity: warning, switch: down, site: a}
            exp_annotations:
              summary: Switch down is down, and is neither cordoned nor on standby.

  - name: a degraded vswitch alerts beside a cut-off controller, unless another sees it protected
    interval: 1m
    input_series:
      - series: 'zinnia_vswitch_health{instance="c1",slice="acme",vswitch="edge",health="degraded"}'
        values: 1x10
      - series: 'zinnia_vswitch_health{instance="c1",slice="acme",vswitch="edge",health="unavailable"}'
        values: 0x10
      - series: 'zinnia_vswitch_health{instance="c2",slice="acme",vswitch="edge",health="degraded"}'
        values: 0x10
      - series: 'zinnia_vswitch_health{instance="c2",slice="acme",vswitch="edge",health="unavailable"}'
        values: 1x10
      - series: 'zinnia_vswitch_health{instance="c1",slice="acme",vswitch="core",health="degraded"}'
        values: 1x10
      - series: 'zinnia_vswitch_health{instance="c1",slice="acme",vswitch="core",health="unavailable"}'
        values: 0x10
      - series: 'zinnia_vswitch_health{instance="c2",slice="acme",vswitch="core",health="degraded"}'
        values: 0x10
      - series: 'zinnia_vswitch_health{instance="c2",slice="acme",vswitch="core",health="unavailable"}'
        values: 0x10
    alert_rule_test:
      - alertname: ZinniaVSwitchDegraded
        eval_time: 6m
        exp_alerts:
          - exp_labels: {severity: warning, slice: acme, vswitch: edge}
            exp_annotations: {summary: acme/edge lacks a backup.}

  - name: a controller without a quorum counts only while no other has one
    interval: 1m
    input_series:
      - {series: 'zinnia_store_quorum{instance="c1"}', values: 1x4 0x5}
      - {series: 'zinnia_store_quorum{instance="c2"}', values: 0x10}
      - series: 'zinnia_vswitch_health{instance="c1",slice="acme",vswitch="edge",health="unavailable"}'
        values: 1x10
      - series: 'zinnia_vswitch_health{instance="c2",slice="acme",vswitch="edge",health="unavailable"}'
        values: 0x4 1x5
      - {series: 'zinnia_attachment_ready{instance="c1",slice="acme",attachment="lan"}', values: 0x10}
      - {series: 'zinnia_attachment_ready{instance="c2",slice="acme",attachment="lan"}', values: 1x10}
      - {series: 'zinnia_attachment_ready{instance="c2",slice="deleted",attachment="lan"}', values: 0x10}
    alert_rule_test:
      - alertname: ZinniaVSwitchUnavailable
        eval_time: 3m
        exp_alerts: &unavailable
          - exp_labels: {severity: critical, slice: acme, vswitch: edge}
            exp_annotations: {summary: acme/edge forwards no packets.}
      - {alertname: ZinniaVSwitchUnavailable, eval_time: 9m, exp_alerts: *unavailable}
      - alertname: ZinniaAttachmentDown
        eval_time: 3m
        exp_alerts:
          - exp_labels: {severity: critical, slice: acme, attachment: lan}
            exp_annotations: {summary: Attachment lan of acme is not ready.}

  - name: a controller without a quorum counts if only it reaches a switch, except for deleted slices
    interval: 1m
    input_series:
      - {series: 'zinnia_store_quorum{instance="c1"}', values: 1x15}
      - {series: 'zinnia_store_quorum{instance="c2"}', values: 0x15}
      - {series: 'zinnia_switch_connected{instance="c1",switch="s1"}', values: 0x9 1x5}
      - {series: 'zinnia_switch_connected{instance="c2",switch="s1"}', values: 1x15}
      - series: 'zinnia_vswitch_health{instance="c1",slice="acme",vswitch="edge",health="unavailable"}'
        values: 1x15
      - series: 'zinnia_vswitch_health{instance="c2",slice="acme",vswitch="edge",health="unavailable"}'
        values: 0x15
      - series: 'zinnia_vswitch_health{instance="c2",slice="acme",vswitch="edge",health="degraded"}'
        values: 1x15
      - series: 'zinnia_vswitch_health{instance="c2",slice="deleted",vswitch="edge",health="unavailable"}'
        values: 1x15
      - {series: 'zinnia_attachment_ready{instance="c1",slice="acme",attachment="lan"}', values: 0x15}
      - {series: 'zinnia_attachment_ready{instance="c2",slice="acme",attachment="lan"}', values: 1x15}
      - {series: 'zinnia_attachment_ready{instance="c2",slice="deleted",attachment="lan"}', values: 0x15}
    alert_rule_test:
      - {alertname: ZinniaVSwitchUnavailable, eval_time: 6m, exp_alerts: []}
      - {alertname: ZinniaAttachmentDown, eval_time: 6m, exp_alerts: []}
      - alertname: ZinniaVSwitchDegraded
        eval_time: 6m
        exp_alerts:
          - exp_labels: {severity: warning, slice: acme, vswitch: edge}
            exp_annotations: {summary: acme/edge lacks a backup.}
      - {alertname: ZinniaVSwitchUnavailable, eval_time: 12m, exp_alerts: *unavailable}

  - name: a lasting or recurring stall of an attachment's link alerts, and a brief one does not
    interval: 15s
    input_series:
      - {series: 'zinnia_attachment_stalled{slice="acme",attachment="lan"}', values: 1x8 1 0 1 0 1 0 1 0}
      - {series: 'zinnia_attachment_stalled{slice="acme",attachment="wan"}', values: 0x3 1 0x11}
    alert_rule_test:
      - alertname: ZinniaAttachmentStalled
        eval_time: 2m
        exp_alerts: &stalled
          - exp_labels: {severity: critical, slice: acme, attachment: lan}
            exp_annotations: {summary: The link from attachment lan of acme stalls.}
      - {alertname: ZinniaAttachmentStalled, eval_time: 4m, exp_alerts: *stalled}

  - name: a stall in a minority partition alerts unless the attachment is deleted or ready elsewhere
    interval: 15s
    input_series:
      - {series: 'zinnia_store_quorum{instance="c1"}', values: 1x15}
      - {series: 'zinnia_store_quorum{instance="c2"}', values: 0x15}
      - {series: 'zinnia_switch_connected{instance="c1",switch="gw1"}', values: 0x15}
      - {series: 'zinnia_switch_connected{instance="c2",switch="gw1"}', values: 1x15}
      - {series: 'zinnia_attachment_ready{instance="c1",slice="acme",attachment="lan"}', values: 0x15}
      - {series: 'zinnia_attachment_ready{instance="c1",slice="moved",attachment="lan"}', values: 1x15}
      - {series: 'zinnia_attachment_stalled{instance="c1",slice="acme",attachment="lan"}', values: 0x15}
      - {series: 'zinnia_attachment_stalled{instance="c1",slice="moved",attachment="lan"}', values: 0x15}
      - {series: 'zinnia_attachment_ready{instance="c2",slice="acme",attachment="lan"}', values: 1x15}
      - {series: 'zinnia_attachment_ready{instance="c2",slice="moved",attachment="lan"}', values: 1x15}
      - {series: 'zinnia_attachment_ready{instance="c2",slice="deleted",attachment="lan"}', values: 1x15}
      - {series: 'zinnia_attachment_stalled{instance="c2",slice="acme",attachment="lan"}', values: 1x15}
      - {series: 'zinnia_attachment_stalled{instance="c2",slice="moved",attachment="lan"}', values: 1x15}
      - {series: 'zinnia_attachment_stalled{instance="c2",slice="deleted",attachment="lan"}', values: 1x15}
    alert_rule_test:
      - {alertname: ZinniaAttachmentStalled, eval_time: 3m, exp_alerts: *stalled}

  - name: a loss of state alerts until it is acknowledged
    interval: 1m
    input_series:
      - series: 'zinnia_vswitch_state_lost_timestamp_seconds{slice="acme",vswitch="edge"}'
        values: 0 0 120x70 0x5
    alert_rule_test:
      - {alertname: ZinniaStateLost, eval_time: 1m, exp_alerts: []}
      - alertname: ZinniaStateLost
        eval_time: 3m
        exp_alerts: &state_lost
          - exp_labels: {severity: critical, slice: acme, vswitch: edge}
            exp_annotations: {summary: acme/edge lost its state.}
      - {alertname: ZinniaStateLost, eval_time: 65m, exp_alerts: *state_lost}
      - {alertname: ZinniaStateLost, eval_time: 75m, exp_alerts: []}

  - name: the first and each later function fault alert for an hour
    interval: 1m
    input_series:
      - series: 'zinnia_drops_total{slice="acme",endpoint="edge",reason="function_fault"}'
        values: _x5 1x100 2x10
    alert_rule_test:
      - alertname: ZinniaFunctionFault
        eval_time: 6m
        exp_alerts: &function_fault
          - exp_labels: {severity: critical, slice: acme, endpoint: edge}
            exp_annotations: {summary: A packet crashed a function of acme/edge.}
      - {alertname: ZinniaFunctionFault, eval_time: 70m, exp_alerts: []}
      - {alertname: ZinniaFunctionFault, eval_time: 110m, exp_alerts: *function_fault}

  - name: held ports count as used
    interval: 1m
    input_series:
      - {series: 'zinnia_nat_pool_ports{slice="acme",vswitch="edge",function="nat"}', values: 100x20}
      - series: 'zinnia_nat_ports{slice="acme",vswitch="edge",function="nat",state="mapped"}'
        values: 70x20
      - series: 'zinnia_nat_ports{slice="acme",vswitch="edge",function="nat",state="held"}'
        values: 0x9 15x10
    alert_rule_test:
      - {alertname: ZinniaNatPortsNearlyExhausted, eval_time: 9m, exp_alerts: []}
      - alertname: ZinniaNatPortsNearlyExhausted
        eval_time: 16m
        exp_alerts:
          - exp_labels: {severity: warning, slice: acme, vswitch: edge, function: nat}
            exp_annotations: {summary: nat of acme uses over 80% of its ports.}

  - name: only a pause above the 100 ms bucket alerts
    interval: 1m
    input_series:
      - {series: zinnia_move_pause_seconds_count, values: 0 1 1 1 2 2}
      - {series: 'zinnia_move_pause_seconds_bucket{le="0.1"}', values: 0 1 1 1 1 1}
    alert_rule_test:
      - {alertname: ZinniaMovePauseLong, eval_time: 3m, exp_alerts: []}
      - alertname: ZinniaMovePauseLong
        eval_time: 5m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: A move paused its vswitch for over 100 ms.}

  - name: a certificate alerts from 30 days before its expiry
    interval: 1m
    input_series:
      - series: 'zinnia_certificate_expiry_timestamp_seconds{role="switch",name="s1"}'
        values: 2592300x10
    alert_rule_test:
      - {alertname: ZinniaCertificateExpiring, eval_time: 4m, exp_alerts: []}
      - alertname: ZinniaCertificateExpiring
        eval_time: 6m
        exp_alerts:
          - exp_labels: {severity: warning, role: switch, name: s1}
            exp_annotations: {summary: The certificate of switch s1 expires within 30 days.}

  - name: only a store alarm that persists alerts
    interval: 1m
    input_series:
      - {series: zinnia_store_alarms, values: 0 1 0 1 1}
    alert_rule_test:
      - {alertname: ZinniaStoreAlarm, eval_time: 1m, exp_alerts: []}
      - alertname: ZinniaStoreAlarm
        eval_time: 4m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations:
              summary: The store refuses writes after an etcd alarm, which `zinnia status` names.

  - name: one unavailable shard alerts, and the shards share the flow limit
    interval: 1m
    input_series:
      - series: 'zinnia_vswitch_health{slice="acme",vswitch="edge",shard="0",health="unavailable"}'
        values: 0x10
      - series: 'zinnia_vswitch_health{slice="acme",vswitch="edge",shard="1",health="unavailable"}'
        values: 1x10
      - {series: 'zinnia_function_flows{slice="acme",vswitch="edge",shard="0",function="nat"}', values: 50x10}
      - {series: 'zinnia_function_flows{slice="acme",vswitch="edge",shard="1",function="nat"}', values: 45x10}
      - {series: 'zinnia_slice_flow_limit{slice="acme"}', values: 100x10}
    alert_rule_test:
      - alertname: ZinniaVSwitchUnavailable
        eval_time: 2m
        exp_alerts:
          - exp_labels: {severity: critical, slice: acme, vswitch: edge, shard: "1"}
            exp_annotations: {summary: "acme/edge:1 forwards no packets."}
      - alertname: ZinniaFlowTableNearlyFull
        eval_time: 6m
        exp_alerts:
          - exp_labels: {severity: warning, slice: acme, vswitch: edge, function: nat}
            exp_annotations: {summary: nat of acme holds over 90% of its flow limit.}

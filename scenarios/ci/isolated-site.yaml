version: 1
description: A small isolated-site.yaml. Traffic must resume before the controllers return.
topology:
  switch_rtt_ms: 2
  sites:
    - name: core
      machines:
        - {name: host, count: 4, switches: [{name: s}]}
        - {name: edge, count: 2, switches: [{name: gw, gateway: true}]}
tenants:
  - slice:
      name: acme
      attachments: [{name: lan, gateway: gw1}, {name: wan, gateway: gw2}]
      vswitches:
        - name: edge
          initial_switch: s1
          initial_backups: [s2, s3]
          functions:
            - firewall: {rules: [{action: allow, from: inside}], timeouts: {udp_s: 600, icmp_s: 600}}
            - nat: {pool: [203.0.113.0/28], timeouts: {udp_s: 600, icmp_s: 600}}
    traffic: {packets_per_s: 2000, persistent_flows: 2000, new_flows_per_s: 200, translated: true}
timeout_s: 20
events:
  - partition: {target: {name: c*, count: 3}, channels: [control], duration_s: 2, expect_traffic: true}
  - {at_s: 0.5, crash: {target: {name: s1}, scope: machine}}

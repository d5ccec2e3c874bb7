version: 1
description: >
  Consolidates 2,000 switch processes in 64 sites. 400 slices of 1 to 20 firewalls, 2,060 in all,
  hold 40 million flows, each of which crosses 1.5 firewalls on average. Needs 32 cores and about
  40 GiB of memory.
topology:
  sites:
    - name: core
      count: 4
      machines:
        - {name: core-host, count: 13, switches: [{name: cs, count: 8, capacity: {flows: 3000000}}]}
        - {name: core-gateway, count: 6, switches: [{name: cg, gateway: true}]}
    - name: edge
      count: 60
      machines:
        - {name: edge-host, count: 5, switches: [{name: es, count: 5, capacity: {flows: 600000}}]}
        - {name: edge-gateway, switches: [{name: eg, gateway: true}]}
# Each slice starts in the site of its first gateway.
tenants:
  - count: 120
    zipf_exponent: 0.6
    traffic: {packets_per_s: 80000, persistent_flows: 30001000, zipf_exponent: 1, warm_up_window: 4096}
    slice:
      name: large
      limits: {flows: 4000000}
      attachments: [{name: lan, gateway: cg*}, {name: wan, gateway: eg*}]
      vswitches:
        - name: v1
          functions: &firewall
            - firewall:
                rules: [{action: allow, from: inside}]
                timeouts: {udp_s: 7200, udp_stream_s: 7200, icmp_s: 7200}
  - count: 120
    zipf_exponent: 0.4
    traffic: {packets_per_s: 16000, persistent_flows: 8400000, zipf_exponent: 1}
    slice:
      name: pair
      attachments: [{name: lan, gateway: eg*}, {name: wan, gateway: cg*}]
      vswitches:
        - {name: v1, functions: *firewall}
        - {name: v2, functions: *firewall}
  - count: 60
    zipf_exponent: 0.4
    traffic: {packets_per_s: 3000, persistent_flows: 1000000, zipf_exponent: 1}
    slice:
      name: short
      attachments: [{name: lan, gateway: eg*}, {name: wan, gateway: cg*}]
      vswitches:
        - {name: v1, functions: *firewall}
        - {name: v2, functions: *firewall}
        - {name: v3, functions: *firewall}
        - {name: v4, functions: *firewall}
        - {name: v5, functions: *firewall}
  - count: 60
    zipf_exponent: 0.4
    traffic: {packets_per_s: 1300, persistent_flows: 400000, zipf_exponent: 1}
    slice:
      name: medium
      attachments: [{name: lan, gateway: eg*}, {name: wan, gateway: cg*}]
      vswitches:
        - {name: v1, functions: *firewall}
        - {name: v2, functions: *firewall}
        - {name: v3, functions: *firewall}
        - {name: v4, functions: *firewall}
        - {name: v5, functions: *firewall}
        - {name: v6, functions: *firewall}
        - {name: v7, functions: *firewall}
        - {name: v8, functions: *firewall}
        - {name: v9, functions: *firewall}
        - {name: v10, functions: *firewall}
  - count: 40
    zipf_exponent: 0.4
    traffic: {packets_per_s: 700, persistent_flows: 200000, zipf_exponent: 1}
    slice:
      name: long
      attachments: [{name: lan, gateway: eg*}, {name: wan, gateway: cg*}]
      vswitches:
        - {name: v1, functions: *firewall}
        - {name: v2, functions: *firewall}
        - {name: v3, functions: *firewall}
        - {name: v4, functions: *firewall}
        - {name: v5, functions: *firewall}
        - {name: v6, functions: *firewall}
        - {name: v7, functions: *firewall}
        - {name: v8, functions: *firewall}
        - {name: v9, functions: *firewall}
        - {name: v10, functions: *firewall}
        - {name: v11, functions: *firewall}
        - {name: v12, functions: *firewall}
        - {name: v13, functions: *firewall}
        - {name: v14, functions: *firewall}
        - {name: v15, functions: *firewall}
        - {name: v16, functions: *firewall}
        - {name: v17, functions: *firewall}
        - {name: v18, functions: *firewall}
        - {name: v19, functions: *firewall}
        - {name: v20, functions: *firewall}
warmup_s: 10
timeout_s: 900
events:
  - impair:
      target: {name: cs1}
      direction: inbound
      channels: [control]
      impairment: {delay_ms: 10000}
      duration_s: 60
  - {name: consolidation, at_s: 1, operation: {consolidate: {}}}
  - {after: consolidation, phase: halfway, kill: {target: {role: store_leader}}}

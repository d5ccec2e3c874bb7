version: 1
description: A small nightly.yaml, with 33 switch processes in 3 sites.
topology:
  sites:
    - name: site
      count: 3
      machines:
        - {name: host, count: 5, switches: [{name: s, count: 2, capacity: {flows: 20000}}]}
        - {name: edge, switches: [{name: gw, gateway: true}]}
tenants:
  - count: 12
    zipf_exponent: 0.6
    traffic: {packets_per_s: 600, persistent_flows: 30000, zipf_exponent: 1}
    slice:
      name: single
      attachments: [{name: lan, gateway: gw*}, {name: wan, gateway: gw1}]
      vswitches:
        - name: v1
          functions: &firewall
            - firewall:
                rules: [{action: allow, from: inside}]
                timeouts: {udp_s: 7200, udp_stream_s: 7200, icmp_s: 7200}
  - count: 6
    zipf_exponent: 0.4
    traffic: {packets_per_s: 300, persistent_flows: 9000, zipf_exponent: 1}
    slice:
      name: chain
      attachments: [{name: lan, gateway: gw*}, {name: wan, gateway: gw1}]
      vswitches:
        - {name: v1, functions: *firewall}
        - {name: v2, functions: *firewall}
        - {name: v3, functions: *firewall}
        - {name: v4, functions: *firewall}
warmup_s: 3
events:
  - {name: limits, operation: {configure: {max_concurrent_moves: 2}}}
  - {name: consolidation, after: limits, operation: {consolidate: {}}}
  - {after: consolidation, phase: halfway, kill: {target: {role: store_leader}}}

version: 1
description: A small hotspot.yaml, in which the flow capacity makes the switch hot at any speed.
topology:
  sites:
    - name: core
      machines:
        - {name: small, switches: [{name: hot, capacity: {flows: 22000}}]}
        - {name: host, count: 3, switches: [{name: s}]}
        - {name: edge, switches: [{name: gw, gateway: true}]}
tenants:
  - count: 4
    slice:
      name: tenant
      attachments: [{name: lan, gateway: gw}, {name: wan, gateway: gw}]
      vswitches:
        - name: edge
          initial_switch: hot
          functions:
            - firewall:
                rules: [{action: allow, from: inside}]
                timeouts: {udp_s: 600, udp_stream_s: 600, icmp_s: 600}
    traffic: {packets_per_s: 500, persistent_flows: 5000}
warmup_s: 3
events:
  - {name: rebalance, operation: {rebalance: {}}}
  - {after: rebalance, delay_s: 2, operation: {rebalance: {}}}

version: 1
description: >
  4,000 light slices on six machines. One machine is drained, all controllers restart, and a slice moves.
topology:
  sites:
    - name: core
      machines:
        - {name: host, count: 6, switches: [{name: s}]}
        - {name: edge, count: 2, switches: [{name: gw, gateway: true}]}
tenants:
  - count: 4000
    zipf_exponent: 1
    slice:
      name: tenant
      attachments: [{name: lan, gateway: gw1}, {name: wan, gateway: gw2}]
      vswitches:
        - name: edge
          functions:
            - firewall:
                rules: [{action: allow, from: inside}]
                timeouts: {udp_s: 3600, udp_stream_s: 3600, icmp_s: 3600}
    traffic: {packets_per_s: 40000, persistent_flows: 400000, zipf_exponent: 1, setup_packets_per_s: 100000}
warmup_s: 3
timeout_s: 300
events:
  - {name: drain, at_s: 3, operation: {drain: {of: {machine: host1}}}}
  - {name: restart, after: drain, delay_s: 2, restart: {target: {role: controller, count: 3}, duration_s: 1}}
  - {after: restart, when_protected: true, move: {of: tenant1/edge}}

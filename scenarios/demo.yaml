version: 1
description: >
  Moves a firewall and meter with 100,000 live flows three times under load, beside a second tenant.
  Fits 2 cores.
topology:
  sites:
    - name: core
      machines:
        - name: host
          count: 4
          switches: [{name: s}]
        - name: edge
          count: 2
          switches: [{name: gw, gateway: true}]
tenants:
  - slice:
      name: acme
      attachments: [{name: lan, gateway: gw1}, {name: wan, gateway: gw2}]
      vswitches:
        - name: edge
          initial_switch: s1
          initial_backups: [s2, s3]
          functions: &functions
            - firewall:
                rules: [{action: allow, from: inside}]
                timeouts: {udp_s: 600, udp_stream_s: 600, icmp_s: 600}
            - meter: {idle_timeout_s: 600}
    traffic:
      packets_per_s: 20000
      persistent_flows: 100000
      new_flows_per_s: 500
      zipf_exponent: 1
      unsolicited_per_s: 100
  - slice:
      name: globex
      attachments: [{name: lan, gateway: gw1}, {name: wan, gateway: gw2}]
      vswitches:
        - {name: edge, initial_switch: s4, functions: *functions}
    traffic: {packets_per_s: 2000, persistent_flows: 1000}
warmup_s: 2
events:
  - {move: {of: acme/edge}, repeat: 3, interval_s: 2.5}

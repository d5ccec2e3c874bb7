version: 1
description: hot-program.yaml at a hundredth of its load, with IPv6.
topology:
  sites:
    - name: core
      machines:
        - {name: host, count: 4, switches: [{name: s}]}
        - {name: edge, count: 2, switches: [{name: gw, gateway: true}]}
tenants:
  - slice:
      name: hot
      limits: {program_cpu: 0.8}
      attachments: [{name: lan, gateway: gw1}, {name: wan, gateway: gw2}]
      vswitches: [{name: edge, functions: [{program: {file: ../programs/flow_meter.c}}]}]
    traffic:
      packets_per_s: 12000
      persistent_flows: 25000
      new_flows_per_s: 500
      ipv6_share: 0.2
      zipf_exponent: 1
      unsolicited_per_s: 50
events:
  - {name: moves, move: {of: hot/edge}, repeat: 4, interval_s: 0.2}
  - after: moves
    repeat: 2
    when_protected: true
    crash: {target: {role: primary, of: hot/edge}, scope: machine, duration_s: 0.5, expect_traffic: true}

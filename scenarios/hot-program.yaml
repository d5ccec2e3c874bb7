version: 1
description: >
  hot-firewall.yaml with a tenant's program that counts each of over 4 million flows, through 20 moves
  and 5 losses of its primary's machine. No entry expires, so that the lab can check every count, and
  only 10,000 flows/s are new. Sized for 32 cores.
topology:
  controllers: {cpus: 28-31}
  traffic_cpus: 24-27
  sites:
    - name: core
      machines:
        - name: host
          count: 4
          switches:
            - {name: s, cpus: 0-11, cpus_per_switch: 3, capacity: {flows: 20000000, packets_per_s: 8000000}}
        - name: edge
          count: 4
          switches:
            - {name: gw, gateway: true, cpus: 12-23, cpus_per_switch: 3}
tenants:
  - slice:
      name: hot
      limits: {packets_per_s: 2000000, flows: 8000000, program_cpu: 0.8}
      attachments: [{name: lan, gateway: gw1}, {name: wan, gateway: gw2}]
      vswitches:
        - name: edge
          initial_switch: s1
          initial_backups: [s2, s3]
          functions:
            - program: {file: programs/flow_meter.c}
    traffic:
      packets_per_s: 1200000
      persistent_flows: 4000000
      new_flows_per_s: 10000
      short_flow_lifetime_s: 10
      reset_share: 0.1
      keepalive_s: 18
      zipf_exponent: 1
  # The program keeps its backups, so it alternates between s1 and s4.
  - count: 4
    slice:
      name: bystander
      attachments: [{name: lan, gateway: gw3}, {name: wan, gateway: gw4}]
      vswitches:
        - name: edge
          initial_switch: s[14]
          functions:
            - firewall: {rules: [{action: allow, from: inside}]}
            - meter: {}
    traffic: {packets_per_s: 5000, persistent_flows: 5000, keepalive_s: 10}
warmup_s: 5
events:
  - {name: moves, move: {of: hot/edge}, repeat: 20, interval_s: 3}
  - after: moves
    repeat: 5
    interval_s: 1.5
    when_protected: true
    crash: {target: {role: primary, of: hot/edge}, scope: machine, duration_s: 1.5, expect_traffic: true}

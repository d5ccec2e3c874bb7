version: 1
description: >
  The load of hot-firewall, with 20 silent losses of the primary's machine and 20 of a backup's. Sized
  for 32 cores.
topology:
  controllers: {cpus: 25-31}
  traffic_cpus: 21-24
  sites:
    - name: core
      machines:
        - name: host
          count: 5
          switches:
            - {name: s, cpus: 0-14, cpus_per_switch: 3, capacity: {flows: 20000000, packets_per_s: 8000000}}
        - name: edge
          count: 2
          switches:
            - {name: gw, gateway: true, cpus: 15-20, cpus_per_switch: 3}
tenants:
  - slice:
      name: hot
      limits: {packets_per_s: 2000000, flows: 8000000}
      attachments: [{name: lan, gateway: gw1}, {name: wan, gateway: gw2}]
      vswitches:
        - name: edge
          initial_switch: s1
          initial_backups: [s2, s3]
          functions:
            - firewall:
                rules: [{action: allow, from: inside}]
                timeouts: {tcp_closing_s: 2, tcp_reset_s: 2, udp_s: 30, udp_stream_s: 30, icmp_s: 30}
    traffic:
      packets_per_s: 1200000
      persistent_flows: 3000000
      new_flows_per_s: 150000
      short_flow_lifetime_s: 10
      reset_share: 0.1
      keepalive_s: 18
      zipf_exponent: 1
warmup_s: 5
events:
  - repeat: 40
    interval_s: 1.5
    when_protected: true
    cycle:
      - crash: &primary
          {target: {role: primary, of: hot/edge}, scope: machine, duration_s: 1.5, expect_traffic: true}
      - crash: {<<: *primary, target: {role: backup, of: hot/edge}}

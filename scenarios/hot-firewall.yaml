version: 1
description: >
  Moves a firewall with 4.5 million live flows 20 times, under 1.2 million packets/s and 150,000 new
  flows/s, between two switches that also carry other tenants. Sized for 32 cores.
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
  # The firewall keeps its backups, so it alternates between s1 and s4.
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
# Closed flows expire as fast as new ones open once the longest timeout has passed.
warmup_s: 30
events:
  - {move: {of: hot/edge}, repeat: 20, interval_s: 4}

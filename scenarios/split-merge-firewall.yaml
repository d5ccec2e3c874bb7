version: 1
description: >
  Splits the firewall of hot-firewall.yaml, with 4.5 million live flows, into four shards and merges
  them again, ten times, under 1.2 million packets/s and 150,000 new flows/s.
  Sized for 32 cores.
topology:
  controllers: {cpus: 28-31}
  traffic_cpus: 24-27
  sites:
    - name: core
      machines:
        - name: host
          count: 8
          switches:
            - name: s
              cpus: 0-15
              cpus_per_switch: 2
              capacity: {flows: 60000000, packets_per_s: 8000000, memory_bytes: 17179869184}
        - name: edge
          count: 2
          switches:
            - {name: gw, gateway: true, cpus: 16-21, cpus_per_switch: 3}
tenants:
  - slice:
      name: hot
      limits: {packets_per_s: 2000000, flows: 12000000}
      attachments: [{name: lan, gateway: gw1}, {name: wan, gateway: gw2}]
      vswitches:
        - name: edge
          sharding: {min_shards: 1, max_shards: 4, automatic: false}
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
# Closed flows expire as fast as new ones open once the longest timeout has passed.
warmup_s: 30
events:
  - repeat: 20
    interval_s: 6
    cycle: [{split: {of: hot/edge, shards: 4}}, {merge: {of: hot/edge, shards: 1}}]

version: 1
description: >
  Splits a firewall and a NAT with 2.25 million live flows into four shards and merges them again,
  five times, under 600,000 packets/s and 75,000 new flows/s. That is half of split-merge.yaml's
  load, which saturates one shard. Sized for 32 cores.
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
      limits: {packets_per_s: 2000000, flows: 6000000}
      attachments: [{name: lan, gateway: gw1}, {name: wan, gateway: gw2}]
      vswitches:
        - name: edge
          sharding: {min_shards: 1, max_shards: 4, automatic: false}
          functions:
            - firewall:
                rules: [{action: allow, from: inside}]
                timeouts: {tcp_closing_s: 2, tcp_reset_s: 2, udp_s: 30, udp_stream_s: 30, icmp_s: 30}
            - nat:
                pool: [203.0.112.0/22]
                timeouts: {tcp_closing_s: 2, udp_s: 30, icmp_s: 30}
    traffic:
      packets_per_s: 600000
      sizes: [{bytes: 64}]
      persistent_flows: 1500000
      new_flows_per_s: 75000
      short_flow_lifetime_s: 10
      reset_share: 0.1
      keepalive_s: 18
      zipf_exponent: 1
      translated: true
# Closed flows expire as fast as new ones open once the longest timeout has passed.
warmup_s: 30
events:
  - repeat: 10
    interval_s: 6
    cycle: [{split: {of: hot/edge, shards: 4}}, {merge: {of: hot/edge, shards: 1}}]

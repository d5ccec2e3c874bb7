version: 1
description: >
  The highest lossless rate of 64-byte packets of one tenant with 4 million flows, through a firewall
  and a NAT in four shards, with four lanes on each side. Sized for 32 cores.
topology:
  controllers: {cpus: 28-31}
  traffic_cpus: 20-27
  sites:
    - name: core
      machines:
        - name: host
          count: 12
          switches:
            - {name: s, cpus: 0-11, capacity: {flows: 40000000, packets_per_s: 40000000}}
        - name: edge
          count: 8
          switches:
            - {name: gw, gateway: true, cpus: 12-19}
tenants:
  - slice:
      name: acme
      limits: {packets_per_s: 20000000, flows: 20000000}
      attachments:
        - {name: lan, gateways: ["gw[1-4]"], all_active: true}
        - {name: wan, gateways: ["gw[5-8]"], all_active: true}
      vswitches:
        - name: edge
          sharding: {min_shards: 4, max_shards: 4}
          functions:
            - firewall:
                rules: [{action: allow, from: inside}]
                timeouts: {udp_s: 120, icmp_s: 120}
            - nat: {pool: [203.0.113.0/24]}
    # The generator has a thread for each side of each path.
    paths: [&path {client: lan, server: wan}, *path, *path, *path]
    traffic:
      sizes: [{bytes: 64}]
      persistent_flows: 4000000
      translated: true
      setup_packets_per_s: 1000000
warmup_s: 2
duration_s: 30
search: {rate: packets_per_s, minimum: 2000000, maximum: 18000000}

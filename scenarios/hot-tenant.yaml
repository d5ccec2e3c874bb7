version: 1
description: >
  The rate of one tenant rises from 0.5 to 7 million packets/s in 60 s, and falls again before a
  consolidation. The controller decides every split and merge. Sized for 32 cores.
topology:
  controllers: {cpus: 28-31}
  traffic_cpus: 20-27
  sites:
    - name: core
      machines:
        - {name: host, count: 12, switches: [{name: s, cpus: 0-11}]}
        - {name: edge, count: 8, switches: [{name: gw, gateway: true, cpus: 12-19}]}
tenants:
  - slice:
      name: acme
      limits: {packets_per_s: 10000000}
      attachments:
        - {name: lan, gateways: ["gw[1-4]"], all_active: true}
        - {name: wan, gateways: ["gw[5-8]"], all_active: true}
      vswitches:
        - name: edge
          sharding: {min_shards: 1, max_shards: 8}
          functions:
            - firewall:
                rules: [{action: allow, from: inside}]
                timeouts: {udp_s: 120, icmp_s: 120}
            - nat: {pool: [203.0.113.0/24]}
    # The generator has a thread for each side of each path.
    paths: [&path {client: lan, server: wan}, *path, *path, *path]
    traffic:
      packets_per_s: 500000
      sizes: [{bytes: 64}]
      persistent_flows: 500000
      translated: true
      rate_changes:
        - {at_s: 5, factor: 2.08}
        - {at_s: 10, factor: 3.17}
        - {at_s: 15, factor: 4.25}
        - {at_s: 20, factor: 5.33}
        - {at_s: 25, factor: 6.42}
        - {at_s: 30, factor: 7.5}
        - {at_s: 35, factor: 8.58}
        - {at_s: 40, factor: 9.67}
        - {at_s: 45, factor: 10.8}
        - {at_s: 50, factor: 11.8}
        - {at_s: 55, factor: 12.9}
        - {at_s: 60, factor: 14}
        - {at_s: 70, factor: 7}
        - {at_s: 75, factor: 1}
events:
  - {at_s: 85, operation: {consolidate: {}}}

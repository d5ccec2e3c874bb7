version: 1
description: >
  The rate of one tenant rises beyond the stated capacity of a switch, and falls again before a
  consolidation. The controller decides every split and merge.
topology:
  sites:
    - name: core
      machines:
        - {name: host, count: 5, switches: [{name: s, capacity: {packets_per_s: 4000}}]}
        - {name: edge, count: 2, switches: [{name: gw, gateway: true}]}
tenants:
  - slice:
      name: acme
      attachments: [{name: lan, gateway: gw1}, {name: wan, gateway: gw2}]
      vswitches:
        - name: edge
          sharding: {min_shards: 1, max_shards: 4}
          functions:
            - meter: {idle_timeout_s: 900}
            - firewall:
                rules: [{action: allow, from: inside}]
                timeouts: {udp_s: 900, udp_stream_s: 900, icmp_s: 900}
            - nat: {pool: [203.0.113.0/26], timeouts: {udp_s: 900, icmp_s: 900}}
    traffic:
      packets_per_s: 500
      persistent_flows: 1000
      translated: true
      rate_changes: [{at_s: 1, factor: 7}, {at_s: 6, factor: 14}, {at_s: 16, factor: 1}]
events:
  - {at_s: 21, operation: {consolidate: {}}}

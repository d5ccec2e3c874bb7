version: 1
description: >
  Splits and merges a meter, a firewall and a NAT between one and four shards, next to another sharded
  vswitch.
topology:
  sites:
    - name: core
      machines:
        - {name: host, count: 5, switches: [{name: s}]}
        - {name: edge, count: 2, switches: [{name: gw, gateway: true}]}
tenants:
  - slice:
      name: acme
      attachments: [{name: lan, gateway: gw1}, {name: wan, gateway: gw2}]
      vswitches:
        - name: count
          sharding: {min_shards: 2, max_shards: 2}
          functions: [{meter: {idle_timeout_s: 900}}]
        - name: edge
          sharding: {min_shards: 1, max_shards: 4, automatic: false}
          functions:
            - meter: {idle_timeout_s: 900}
            - firewall:
                rules: [{action: allow, from: inside}]
                timeouts: {udp_s: 900, udp_stream_s: 900, icmp_s: 900}
            - nat: {pool: [203.0.113.0/26], timeouts: {udp_s: 900, icmp_s: 900}}
    traffic: {packets_per_s: 6000, persistent_flows: 10000, new_flows_per_s: 300, translated: true}
events:
  - repeat: 8
    interval_s: 0.3
    cycle:
      - split: {of: acme/edge}
      - split: {of: acme/edge, shards: 4}
      - merge: {of: acme/edge}
      - merge: {of: acme/edge, shards: 1}

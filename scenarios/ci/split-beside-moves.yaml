version: 1
description: >
  Splits and merges, some of them cancelled, beside moves of shard 0 and its neighbor, and drains,
  under 1% loss.
topology:
  sites:
    - name: core
      machines:
        - {name: host, count: 6, switches: [{name: s}]}
        - {name: edge, count: 2, switches: [{name: gw, gateway: true}]}
tenants:
  - slice:
      name: acme
      attachments: [{name: lan, gateway: gw1}, {name: wan, gateway: gw2}]
      vswitches:
        - name: count
          functions: [{meter: {idle_timeout_s: 900}}]
        - name: edge
          sharding: {min_shards: 1, max_shards: 4, automatic: false}
          functions:
            - meter: {idle_timeout_s: 900}
            - nat: {pool: [203.0.113.0/26], timeouts: {udp_s: 900, icmp_s: 900}}
    traffic: {packets_per_s: 3000, persistent_flows: 2000, new_flows_per_s: 50, translated: true}
events:
  - impair: {channels: [tunnel], impairment: {loss: 0.01, duplication: 0.001, reordering: 0.01}}
  - name: changes
    repeat: 16
    cycle:
      - split: {of: acme/edge, shards: 4, copy_bytes_per_s: 2000000}
      - merge: {of: acme/edge, shards: 1, copy_bytes_per_s: 2000000}
  - {after: changes, phase: armed, probability: 0.3, cancel: {}}
  - repeat: 20
    interval_s: 0.3
    cycle: [{move: {of: "acme/edge:0"}}, {move: {of: acme/count}}]
  - repeat: 10
    interval_s: 0.7
    cycle: [{operation: {drain: {of: {name: s2}}}}, {operation: {uncordon: {name: s2}}}]

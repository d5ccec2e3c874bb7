version: 1
description: >
  A sharded firewall before a sharded meter. Moves, a drain, a pause, a partition and a kill hit
  single shards, and none may cost a packet.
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
        - name: edge
          sharding: {min_shards: 4, max_shards: 4}
          functions:
            - firewall:
                rules: [{action: allow, from: inside}]
                timeouts: {udp_s: 600, udp_stream_s: 600, icmp_s: 600}
        - name: count
          sharding: {min_shards: 3, max_shards: 3}
          functions: [{meter: {idle_timeout_s: 600}}]
    traffic: {packets_per_s: 4000, persistent_flows: 4000, new_flows_per_s: 100}
events:
  - {name: moves, move: {of: "acme/*:*", exclusive: true}, repeat: 6, concurrency: 2}
  - name: pause
    after: moves
    when_protected: true
    pause: {target: {role: primary, of: "acme/edge:0"}, duration_s: 0.3, expect_traffic: true}
  - name: partition
    after: pause
    when_protected: true
    partition: {target: {role: primary, of: "acme/count:1"}, duration_s: 0.3, expect_traffic: true}
  - {name: drain, after: partition, when_protected: true, operation: {drain: {of: {name: s2}}}}
  - {after: drain, when_protected: true, kill: {target: {role: primary, of: "acme/edge:3"}}}

version: 1
description: >
  Twelve splits and merges, each with a kill, pause or partition of a switch or a controller at one
  of its phases, while a lane leaves and returns.
topology:
  sites:
    - name: core
      machines:
        - {name: host, count: 5, switches: [{name: s}]}
        - {name: edge, count: 3, switches: [{name: gw, gateway: true}]}
tenants:
  - slice:
      name: acme
      attachments:
        - {name: lan, gateway: gw1}
        - {name: wan, gateways: [gw2, gw3], all_active: true}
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
    traffic: {packets_per_s: 3000, persistent_flows: 2000, new_flows_per_s: 50, translated: true}
events:
  - name: started
    repeat: 3
    when_protected: true
    cycle:
      - split: {of: acme/edge, shards: 3, copy_bytes_per_s: 1000000}
      - merge: {of: acme/edge, shards: 1, copy_bytes_per_s: 1000000}
  - after: started
    phase: started
    cycle:
      - kill: {target: {role: primary, of: acme/edge}, duration_s: 0.3, expect_no_loss: true}
      - pause: {target: {role: backup, of: acme/edge}, duration_s: 0.3}
      - kill: {target: {role: store_leader}, duration_s: 0.5}
  - name: copying
    after: started
    repeat: 3
    when_protected: true
    cycle:
      - merge: {of: acme/edge, shards: 1, copy_bytes_per_s: 1000000}
      - split: {of: acme/edge, shards: 3, copy_bytes_per_s: 1000000}
  - after: copying
    phase: copying
    cycle:
      - pause: {target: {role: source, of: acme/edge}, duration_s: 0.3}
      - partition: {target: {role: target, of: acme/edge}, duration_s: 0.3}
      - pause: {target: {role: controller}, duration_s: 0.5}
  - name: armed
    after: copying
    repeat: 3
    when_protected: true
    cycle:
      - split: {of: acme/edge, shards: 3, copy_bytes_per_s: 1000000}
      - merge: {of: acme/edge, shards: 1, copy_bytes_per_s: 1000000}
  - after: armed
    phase: armed
    cycle:
      - partition: {target: {role: source, of: acme/edge}, duration_s: 0.3}
      - kill: {target: {role: target, of: acme/edge}, duration_s: 0.3, expect_no_loss: true}
      - partition: {target: {role: controller}, duration_s: 0.5}
  - name: cut_over
    after: armed
    repeat: 3
    when_protected: true
    cycle:
      - merge: {of: acme/edge, shards: 1, copy_bytes_per_s: 1000000}
      - split: {of: acme/edge, shards: 3, copy_bytes_per_s: 1000000}
  - after: cut_over
    phase: cut_over
    cycle:
      - kill: {target: {role: source, of: acme/edge}, duration_s: 0.3, expect_no_loss: true}
      - pause: {target: {role: target, of: acme/edge}, duration_s: 0.3}
      - kill: {target: {role: store_leader}, duration_s: 0.5}
  - repeat: 10
    interval_s: 1
    cycle: [{operation: {drain: {of: {name: gw2}}}}, {operation: {uncordon: {name: gw2}}}]

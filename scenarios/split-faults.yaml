version: 1
description: >
  144 splits and merges, each with a kill, pause or partition of a switch or a controller at one of
  its phases, while a lane leaves and returns 50 times.
topology:
  sites:
    - name: core
      machines:
        - {name: host, count: 6, switches: [{name: s}]}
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
    traffic: {packets_per_s: 20000, persistent_flows: 20000, new_flows_per_s: 100, translated: true}
events:
  - name: started
    repeat: 36
    when_protected: true
    cycle:
      - split: {of: acme/edge, shards: 3, copy_bytes_per_s: 10000000}
      - merge: {of: acme/edge, shards: 1, copy_bytes_per_s: 10000000}
  - after: started
    phase: started
    cycle:
      - kill: {target: {role: primary, of: acme/edge}, duration_s: 0.3, expect_no_loss: true}
      - kill: {target: {role: backup, of: acme/edge}, duration_s: 0.3, expect_no_loss: true}
      - pause: {target: {role: primary, of: acme/edge}, duration_s: 0.3}
      - pause: {target: {role: backup, of: acme/edge}, duration_s: 0.3}
      - partition: {target: {role: primary, of: acme/edge}, duration_s: 0.3}
      - partition: {target: {role: backup, of: acme/edge}, duration_s: 0.3}
      - kill: {target: {role: store_leader}, duration_s: 0.5}
      - pause: {target: {role: controller}, duration_s: 0.5}
      - partition: {target: {role: controller}, duration_s: 0.5}
  - name: copying
    after: started
    repeat: 36
    when_protected: true
    cycle:
      - split: {of: acme/edge, shards: 3, copy_bytes_per_s: 10000000}
      - merge: {of: acme/edge, shards: 1, copy_bytes_per_s: 10000000}
  - after: copying
    phase: copying
    cycle:
      - kill: {target: {role: source, of: acme/edge}, duration_s: 0.3, expect_no_loss: true}
      - kill: {target: {role: target, of: acme/edge}, duration_s: 0.3, expect_no_loss: true}
      - pause: {target: {role: source, of: acme/edge}, duration_s: 0.3}
      - pause: {target: {role: target, of: acme/edge}, duration_s: 0.3}
      - partition: {target: {role: source, of: acme/edge}, duration_s: 0.3}
      - partition: {target: {role: target, of: acme/edge}, duration_s: 0.3}
      - kill: {target: {role: store_leader}, duration_s: 0.5}
      - pause: {target: {role: controller}, duration_s: 0.5}
      - partition: {target: {role: controller}, duration_s: 0.5}
  - name: armed
    after: copying
    repeat: 36
    when_protected: true
    cycle:
      - split: {of: acme/edge, shards: 3, copy_bytes_per_s: 10000000}
      - merge: {of: acme/edge, shards: 1, copy_bytes_per_s: 10000000}
  - after: armed
    phase: armed
    cycle:
      - kill: {target: {role: source, of: acme/edge}, duration_s: 0.3, expect_no_loss: true}
      - kill: {target: {role: target, of: acme/edge}, duration_s: 0.3, expect_no_loss: true}
      - pause: {target: {role: source, of: acme/edge}, duration_s: 0.3}
      - pause: {target: {role: target, of: acme/edge}, duration_s: 0.3}
      - partition: {target: {role: source, of: acme/edge}, duration_s: 0.3}
      - partition: {target: {role: target, of: acme/edge}, duration_s: 0.3}
      - kill: {target: {role: store_leader}, duration_s: 0.5}
      - pause: {target: {role: controller}, duration_s: 0.5}
      - partition: {target: {role: controller}, duration_s: 0.5}
  - name: cut_over
    after: armed
    repeat: 36
    when_protected: true
    cycle:
      - split: {of: acme/edge, shards: 3, copy_bytes_per_s: 10000000}
      - merge: {of: acme/edge, shards: 1, copy_bytes_per_s: 10000000}
  - after: cut_over
    phase: cut_over
    cycle:
      - kill: {target: {role: source, of: acme/edge}, duration_s: 0.3, expect_no_loss: true}
      - kill: {target: {role: target, of: acme/edge}, duration_s: 0.3, expect_no_loss: true}
      - pause: {target: {role: source, of: acme/edge}, duration_s: 0.3}
      - pause: {target: {role: target, of: acme/edge}, duration_s: 0.3}
      - partition: {target: {role: source, of: acme/edge}, duration_s: 0.3}
      - partition: {target: {role: target, of: acme/edge}, duration_s: 0.3}
      - kill: {target: {role: store_leader}, duration_s: 0.5}
      - pause: {target: {role: controller}, duration_s: 0.5}
      - partition: {target: {role: controller}, duration_s: 0.5}
  - repeat: 100
    interval_s: 2
    cycle: [{operation: {drain: {of: {name: gw2}}}}, {operation: {uncordon: {name: gw2}}}]

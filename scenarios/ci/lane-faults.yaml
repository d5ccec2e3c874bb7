version: 1
description: >
  Gateways are drained and uncordoned without a break, under 1% loss. Meanwhile vswitches
  move, primaries are killed and paused, and a controller is killed.
topology:
  sites:
    - name: core
      machines:
        - {name: host, count: 5, switches: [{name: s}]}
        - {name: edge, count: 3, switches: [{name: gw, gateway: true}]}
tenants:
  - count: 4
    slice:
      name: acme
      attachments:
        - {name: lan, site: core, all_active: true}
        - {name: wan, site: core, all_active: true}
      vswitches:
        - name: filter
          sharding: {min_shards: 2, max_shards: 2}
          functions:
            - meter: {idle_timeout_s: 600}
            - firewall: {rules: [{action: allow, from: inside}], timeouts: {udp_s: 600, icmp_s: 600}}
        - name: nat
          functions:
            - nat: {pool: [203.0.113.0/28], timeouts: {udp_s: 600, icmp_s: 600}}
    traffic: {packets_per_s: 1000, persistent_flows: 100, new_flows_per_s: 20, translated: true}
events:
  - impair: {channels: [tunnel], impairment: {loss: 0.01, duplication: 0.001, reordering: 0.01}}
  - name: changes
    repeat: 24
    interval_s: 0.15
    cycle:
      - operation: {drain: {of: {name: gw1}}}
      - operation: {drain: {of: {name: gw2}}}
      - operation: {uncordon: {name: gw1}}
      - operation: {uncordon: {name: gw2}}
  - {repeat: 12, interval_s: 0.2, move: {of: "*/nat"}}
  - repeat: 4
    interval_s: 0.3
    when_protected: true
    cycle:
      - kill: {target: {role: primary, of: "acme1/filter:0"}, duration_s: 0.3, expect_no_loss: true}
      - pause: {target: {role: primary, of: acme2/nat}, duration_s: 0.3}
  - {at_s: 2, kill: {target: {role: controller}, duration_s: 1}}

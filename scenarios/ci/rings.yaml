version: 1
description: >
  Rings in shared memory, in both modes, with one gateway, with several, and with lanes. A vswitch
  moves, another splits, and a gateway is drained and restarted.
topology:
  sites:
    - name: core
      machines:
        - {name: host, count: 4, switches: [{name: s}]}
        - {name: edge, count: 3, switches: [{name: gw, gateway: true}]}
tenants:
  - memif_ethernet_mode: true
    slice:
      name: fixed
      attachments:
        - {name: lan, gateway: gw3, stream: {memif: true}}
        - {name: wan, gateway: gw3, stream: {memif: true}}
      vswitches:
        - name: filter
          functions:
            - firewall: {rules: [{action: allow, from: inside}], timeouts: {udp_s: 600, icmp_s: 600}}
    traffic: {packets_per_s: 4000, persistent_flows: 2000, new_flows_per_s: 100}
  - slice:
      name: movable
      attachments:
        - {name: lan, gateways: [gw1, gw2], stream: {memif: true}}
        - {name: wan, gateways: [gw1, gw2], all_active: true, stream: {memif: true}}
      vswitches:
        - name: filter
          functions:
            - firewall: {rules: [{action: allow, from: inside}], timeouts: {udp_s: 600, icmp_s: 600}}
    traffic: {packets_per_s: 4000, persistent_flows: 2000, new_flows_per_s: 100}
  - slice:
      name: sharded
      attachments:
        - {name: lan, gateway: gw3, stream: {memif: true}}
        - {name: wan, gateway: gw3, stream: {memif: true}}
      vswitches:
        - name: filter
          sharding: {min_shards: 1, max_shards: 2, automatic: false}
          functions:
            - firewall: {rules: [{action: allow, from: inside}], timeouts: {udp_s: 600, icmp_s: 600}}
    traffic: {packets_per_s: 2000, persistent_flows: 1000, new_flows_per_s: 50}
events:
  - {name: move, move: {of: fixed/filter}}
  - {name: split, after: move, split: {of: sharded/filter}}
  - {name: drain1, after: split, operation: {drain: {of: {machine: edge1}}}}
  - {name: restart1, after: drain1, restart: {target: {name: gw1}, duration_s: 1, expect_no_loss: true}}
  - {name: uncordon1, after: restart1, when_protected: true, operation: {uncordon: {machine: edge1}}}
  - {name: drain2, after: uncordon1, when_protected: true, operation: {drain: {of: {machine: edge2}}}}

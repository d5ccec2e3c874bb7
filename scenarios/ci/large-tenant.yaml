version: 1
description: A firewall and a NAT in 4 shards between lanes, while shards move, a gateway drains and a primary is killed.
topology:
  sites:
    - name: core
      machines:
        - {name: host, count: 5, switches: [{name: s}]}
        - {name: edge, count: 4, switches: [{name: gw, gateway: true}]}
tenants:
  - slice:
      name: acme
      attachments:
        - {name: lan, gateways: ["gw[12]"], all_active: true}
        - {name: wan, gateways: ["gw[34]"], all_active: true}
      vswitches:
        - name: edge
          sharding: {min_shards: 4, max_shards: 4}
          functions:
            - firewall: {rules: [{action: allow, from: inside}], timeouts: {udp_s: 600, icmp_s: 600}}
            - nat: {pool: [203.0.113.0/28], timeouts: {udp_s: 600, icmp_s: 600}}
    traffic: {packets_per_s: 4000, persistent_flows: 4000, new_flows_per_s: 100, translated: true}
events:
  - {name: moves, move: {of: "acme/edge:*"}, repeat: 4}
  - {name: drain, after: moves, operation: {drain: {of: {name: gw1}}}}
  - {after: drain, when_protected: true, kill: {target: {role: primary, of: "acme/edge:0"}}}

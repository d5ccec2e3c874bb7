version: 1
description: A small move-to-unreachable-target.yaml, whose partition is never repaired.
topology:
  sites:
    - name: core
      machines:
        - {name: host, count: 4, switches: [{name: s}]}
        - {name: edge, count: 2, switches: [{name: gw, gateway: true}]}
tenants:
  - slice:
      name: acme
      attachments: [{name: lan, gateway: gw1}, {name: wan, gateway: gw2}]
      vswitches:
        - name: edge
          initial_switch: s1
          initial_backups: [s2, s3]
          functions:
            - firewall: {rules: [{action: allow, from: inside}], timeouts: {udp_s: 600, icmp_s: 600}}
    traffic: {packets_per_s: 2000, persistent_flows: 500}
timeout_s: 60
events:
  - {name: cut, partition: {target: {name: s4}, peers: {name: gw2}}}
  - {after: cut, move: {of: acme, to: {name: s4}}}

version: 1
description: lane-drain.yaml with 12 tenants and three gateways.
topology:
  sites:
    - name: core
      machines:
        - {name: host, count: 3, switches: [{name: s}]}
        - {name: edge, count: 3, switches: [{name: gw, gateway: true}]}
tenants:
  - count: 12
    zipf_exponent: 1
    slice:
      name: acme
      attachments: [{name: lan, gateways: ["gw[12]"], all_active: true}, {name: wan, site: core, all_active: true}]
      vswitches:
        - name: filter
          functions:
            - firewall: {rules: [{action: allow, from: inside}], timeouts: {udp_s: 600, icmp_s: 600}}
        - name: nat
          functions:
            - nat: {pool: [203.0.113.0/28], timeouts: {udp_s: 600, icmp_s: 600}}
    traffic: {packets_per_s: 4000, persistent_flows: 20000, new_flows_per_s: 100, translated: true}
events:
  - {name: drain1, operation: {drain: {of: {machine: edge1}}}}
  - {name: restart1, after: drain1, restart: {target: {name: gw1}, duration_s: 1, expect_no_loss: true}}
  - {name: uncordon1, after: restart1, when_protected: true, operation: {uncordon: {machine: edge1}}}
  - {name: drain2, after: uncordon1, operation: {drain: {of: {machine: edge2}}}}
  - {name: restart2, after: drain2, restart: {target: {name: gw2}, duration_s: 1, expect_no_loss: true}}
  - {name: uncordon2, after: restart2, when_protected: true, operation: {uncordon: {machine: edge2}}}
  - {name: drain3, after: uncordon2, operation: {drain: {of: {machine: edge3}}}}
  - {name: restart3, after: drain3, restart: {target: {name: gw3}, duration_s: 1, expect_no_loss: true}}
  - {name: uncordon3, after: restart3, when_protected: true, operation: {uncordon: {machine: edge3}}}

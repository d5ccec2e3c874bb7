version: 1
description: gateway-crash.yaml with 12 tenants. No controller is in reach during the second crash.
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
      attachments: [{name: lan, gateways: ["gw[12]"]}, {name: wan, site: core}]
      vswitches:
        - name: filter
          functions:
            - firewall: {rules: [{action: allow, from: inside}], timeouts: {udp_s: 600, icmp_s: 600}}
        - name: nat
          functions:
            - nat: {pool: [203.0.113.0/28], timeouts: {udp_s: 600, icmp_s: 600}}
    traffic: {packets_per_s: 4000, persistent_flows: 20000, new_flows_per_s: 100, translated: true}
events:
  - {name: first, crash: {target: {name: gw1}, scope: machine, duration_s: 1, expect_traffic: true}}
  - {after: first, when_protected: true, partition: {target: {name: c*, count: 3}, channels: [control], duration_s: 3, expect_traffic: true}}
  - {after: first, when_protected: true, at_s: 0.5, crash: {target: {name: gw2}, scope: machine, duration_s: 1, expect_traffic: true}}

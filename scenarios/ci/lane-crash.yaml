version: 1
description: lane-crash.yaml with 12 tenants. No controller is in reach during the silent loss.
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
    traffic: {packets_per_s: 4000, persistent_flows: 2000, new_flows_per_s: 100, translated: true}
events:
  - {name: kill, at_s: 2, kill: {target: {name: gw1}, duration_s: 1}}
  # This request changes nothing. It marks the return of the lanes.
  - {name: returned, after: kill, when_protected: true, operation: {uncordon: {name: gw1}}}
  - {after: returned, delay_s: 1.5, partition: {target: {name: c*, count: 3}, channels: [control], duration_s: 3}}
  - {after: returned, delay_s: 2, crash: {target: {name: gw2}, scope: machine, duration_s: 2}}

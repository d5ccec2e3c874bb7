version: 1
description: crash-300-primaries.yaml with 30 primaries.
topology:
  switch_rtt_ms: 2
  sites:
    - name: core
      machines:
        - {name: host, count: 5, switches: [{name: s}]}
        - {name: edge, count: 2, switches: [{name: gw, gateway: true}]}
tenants:
  - count: 30
    slice:
      name: acme
      attachments: [{name: lan, gateway: gw1}, {name: wan, gateway: gw2}]
      vswitches:
        - name: edge
          initial_switch: s1
          functions:
            - firewall: {rules: [{action: allow, from: inside}], timeouts: {udp_s: 600, icmp_s: 600}}
    traffic: {packets_per_s: 50, persistent_flows: 100}
events:
  - {at_s: 0.5, crash: {target: {name: s1}, duration_s: 0.5, expect_traffic: true}}

version: 1
description: peak-crash.yaml with 12 tenants and two machine losses.
topology:
  switch_rtt_ms: 2
  sites:
    - name: core
      machines:
        - {name: host, count: 5, switches: [{name: s}]}
        - {name: edge, count: 2, switches: [{name: gw, gateway: true}]}
tenants:
  - count: 12
    zipf_exponent: 1
    slice:
      name: acme
      attachments: [{name: lan, gateway: gw1}, {name: wan, gateway: gw2}]
      vswitches:
        - name: filter
          functions:
            - firewall: {rules: [{action: allow, from: inside}], timeouts: {udp_s: 600, icmp_s: 600}}
        - name: nat
          functions:
            - nat: {pool: [203.0.113.0/28], timeouts: {udp_s: 600, icmp_s: 600}}
    traffic: {packets_per_s: 4000, persistent_flows: 20000, new_flows_per_s: 100, translated: true}
events:
  - at_s: 0.5
    repeat: 2
    when_protected: true
    crash: {target: {role: primary, of: acme1/nat}, scope: machine, duration_s: 0.5, expect_traffic: true}

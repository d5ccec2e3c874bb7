version: 1
description: >
  The load of peak-drain.yaml on all-active attachments. One gateway is killed, and later another is
  lost silently. Sized for 32 cores.
topology:
  sites:
    - name: core
      machines:
        - {name: host, count: 6, switches: [{name: s, count: 2}]}
        - {name: edge, count: 6, switches: [{name: gw, gateway: true}]}
tenants:
  - count: 120
    zipf_exponent: 1
    slice:
      name: tenant
      attachments: [{name: lan, gateways: ["gw[123]"], all_active: true}, {name: wan, gateways: ["gw[456]"], all_active: true}]
      vswitches:
        - name: filter
          functions:
            - firewall:
                rules: [{action: allow, from: inside}]
                timeouts: {udp_s: 3600, udp_stream_s: 3600, icmp_s: 3600}
        - name: nat
          functions:
            - nat: {pool: [203.0.113.0/24], timeouts: {udp_s: 3600, icmp_s: 3600}}
      limits: {flows: 4000000}
    traffic:
      packets_per_s: 1000000
      persistent_flows: 2000000
      new_flows_per_s: 20000
      zipf_exponent: 1
      translated: true
warmup_s: 5
timeout_s: 300
events:
  - {name: kill, at_s: 2, kill: {target: {name: gw1}, duration_s: 3}}
  # This request changes nothing. It marks the return of the lanes.
  - {name: returned, after: kill, when_protected: true, operation: {uncordon: {name: gw1}}}
  - {after: returned, delay_s: 5, crash: {target: {name: gw4}, scope: machine, duration_s: 3}}

version: 1
description: >
  The load of peak-drain.yaml while two gateway machines are lost in turn, and standbys take over their
  attachments. Sized for 32 cores.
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
      attachments: [{name: lan, gateways: ["gw[123]"]}, {name: wan, gateways: ["gw[456]"]}]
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
  - {name: first, crash: {target: {name: gw1}, scope: machine, duration_s: 3, expect_traffic: true}}
  - {after: first, when_protected: true, crash: {target: {name: gw4}, scope: machine, duration_s: 3, expect_traffic: true}}

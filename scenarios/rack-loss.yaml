version: 1
description: >
  The load of peak-drain.yaml on three racks of two machines. A rack is lost silently, and returns empty.
  Sized for 32 cores.
topology:
  sites:
    - name: core
      machines:
        - {name: host, count: 6, racks: [r1, r1, r2, r2, r3, r3], switches: [{name: s, count: 2}]}
        - {name: edge, count: 6, switches: [{name: gw, gateway: true}]}
tenants:
  - count: 120
    zipf_exponent: 1
    slice:
      name: tenant
      attachments: [{name: lan, gateway: "gw[123]"}, {name: wan, gateway: "gw[456]"}]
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
  - at_s: 2
    crash: {target: {role: primary, of: tenant1/nat}, scope: rack, duration_s: 8, expect_traffic: true, expect_no_loss: true}

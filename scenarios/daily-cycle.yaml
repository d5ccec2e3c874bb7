version: 1
description: >
  The tenants of peak-drain.yaml at a tenth of the rate are consolidated and lose a machine. Then the
  rate rises tenfold in 60 s, with no operator's request. Sized for 32 cores.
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
      packets_per_s: 100000
      persistent_flows: 2000000
      new_flows_per_s: 2000
      zipf_exponent: 1
      translated: true
      rate_changes:
        - {at_s: 35, factor: 1.82}
        - {at_s: 40, factor: 2.65}
        - {at_s: 45, factor: 3.47}
        - {at_s: 50, factor: 4.3}
        - {at_s: 55, factor: 5.12}
        - {at_s: 60, factor: 5.95}
        - {at_s: 65, factor: 6.77}
        - {at_s: 70, factor: 7.6}
        - {at_s: 75, factor: 8.43}
        - {at_s: 80, factor: 9.25}
        - {at_s: 85, factor: 10.07}
        - {at_s: 90, factor: 10.9}
warmup_s: 10
duration_s: 100
timeout_s: 300
events:
  - {name: consolidation, operation: {consolidate: {}}}
  - after: consolidation
    delay_s: 3
    when_protected: true
    crash: {target: {role: primary, of: tenant1/nat}, scope: machine}

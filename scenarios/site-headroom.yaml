version: 1
description: >
  site-rings.yaml at 1.4 million packets/s. A host is drained, returned and rebalanced, and then
  another is lost silently. Sized for 32 cores.
topology:
  controllers: {cpus: 28-31}
  traffic_cpus: 12-27
  sites:
    - name: core
      machines:
        - {name: host, count: 4, switches: [{name: s, cpus: 0-7}]}
        - {name: edge, count: 2, switches: [{name: gw, count: 2, gateway: true, cpus: 0-7}]}
tenants:
  - count: 120
    zipf_exponent: 1
    slice:
      name: tenant
      attachments:
        - {name: lan, gateway: "gw[12]", stream: {memif: true}}
        - {name: wan, gateway: "gw[34]", stream: {memif: true}}
      vswitches:
        - name: filter
          functions:
            - firewall:
                rules: [{action: allow, from: inside}]
                timeouts: {udp_s: 3600, udp_stream_s: 3600, icmp_s: 3600}
        - name: nat
          functions:
            - nat: {pool: [203.0.113.0/24], timeouts: {udp_s: 3600, icmp_s: 3600}}
      limits: {flows: 4000000, packets_per_s: 2000000, bits_per_s: 8000000000}
    traffic: {packets_per_s: 1400000, persistent_flows: 1000000, new_flows_per_s: 10000, zipf_exponent: 1, setup_packets_per_s: 200000, translated: true}
warmup_s: 3
timeout_s: 300
events:
  - {name: drain, at_s: 3, operation: {drain: {of: {machine: host1}}}}
  - {name: uncordon, after: drain, delay_s: 2, when_protected: true, operation: {uncordon: {machine: host1}}}
  - {name: rebalance, after: uncordon, operation: {rebalance: {}}}
  - after: rebalance
    delay_s: 2
    when_protected: true
    crash: {target: {name: s2}, scope: machine, duration_s: 3, expect_traffic: true}

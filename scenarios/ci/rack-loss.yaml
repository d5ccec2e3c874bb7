version: 1
description: >
  rack-loss.yaml with 12 tenants. Each rack is lost in turn: after the creation, after a drain of another
  rack and its return, and after a consolidation.
topology:
  switch_rtt_ms: 2
  sites:
    - name: core
      machines:
        - {name: host, count: 6, racks: [r1, r1, r2, r2, r3, r3], switches: [{name: s}]}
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
  - {name: loss1, at_s: 0.5, crash: {target: {name: s1}, scope: rack, duration_s: 1, expect_traffic: true, expect_no_loss: true}}
  - {name: drain, after: loss1, when_protected: true, operation: {drain: {of: {rack: r2}}}}
  - {name: uncordon, after: drain, operation: {uncordon: {rack: core/r2}}}
  - {name: return1, after: uncordon, operation: {rebalance: {}}}
  - {name: loss2, after: return1, when_protected: true, crash: {target: {name: s5}, scope: rack, duration_s: 1, expect_traffic: true, expect_no_loss: true}}
  - {name: return2, after: loss2, when_protected: true, operation: {rebalance: {}}}
  - {name: consolidate, after: return2, operation: {consolidate: {}}}
  - {after: consolidate, when_protected: true, crash: {target: {name: s3}, scope: rack, duration_s: 1, expect_traffic: true, expect_no_loss: true}}

version: 1
description: >
  site-evacuation.yaml with four tenants, two of them with shards and lanes. The evacuation loses the
  store's leader and a source machine, and the return loses a target machine.
topology:
  sites:
    - name: edge
      machines:
        - {name: edge-host, count: 3, switches: [{name: edge-s}]}
        - {name: edge-border, switches: [{name: edge-gw, gateway: true}]}
    - name: core
      machines:
        - {name: core-host, count: 4, switches: [{name: core-s}]}
        - {name: core-border, switches: [{name: core-gw, gateway: true}]}
    - name: metro
      machines:
        - {name: metro-host, count: 3, switches: [{name: metro-s}]}
        - {name: metro-border, switches: [{name: metro-gw, gateway: true}]}
  links:
    - {sites: [edge, core], rtt_ms: 30, bits_per_s: 1e9}
    - {sites: [edge, metro], rtt_ms: 10, bits_per_s: 1e9}
    - {sites: [metro, core], rtt_ms: 25, bits_per_s: 1e9}
tenants:
  - count: 2
    zipf_exponent: 1
    slice:
      name: tenant
      attachments: [{name: lan, gateway: edge-gw}, {name: wan, gateways: [core-gw, metro-gw]}]
      vswitches:
        - name: filter
          site: edge
          functions:
            - firewall:
                rules: [{action: allow, from: inside}]
                timeouts: {udp_s: 3600, udp_stream_s: 3600, icmp_s: 3600}
        - name: nat
          site: core
          functions:
            - nat: {pool: [203.0.113.0/24], timeouts: {udp_s: 3600, icmp_s: 3600}}
    traffic: {packets_per_s: 500, persistent_flows: 2000, new_flows_per_s: 20, zipf_exponent: 1, translated: true}
  - count: 2
    zipf_exponent: 1
    slice:
      name: sharded
      attachments: [{name: lan, gateway: edge-gw}, {name: wan, gateways: [core-gw, metro-gw], all_active: true}]
      vswitches:
        - name: filter
          site: edge
          functions:
            - firewall:
                rules: [{action: allow, from: inside}]
                timeouts: {udp_s: 3600, udp_stream_s: 3600, icmp_s: 3600}
        - name: nat
          site: core
          sharding: {min_shards: 2, max_shards: 2}
          functions:
            - nat: {pool: [203.0.113.0/24], timeouts: {udp_s: 3600, icmp_s: 3600}}
    traffic: {packets_per_s: 500, persistent_flows: 2000, new_flows_per_s: 20, zipf_exponent: 1, translated: true}
events:
  - {name: drain, at_s: 1, operation: {drain: {of: {site: core}, to_sites: [metro]}}}
  - {name: stop, after: drain, when_protected: true, restart: {target: {site: core}, scope: site, duration_s: 2, expect_no_loss: true}}
  - {name: uncordon, after: stop, when_protected: true, operation: {uncordon: {site: core}}}
  - {name: return, after: uncordon, operation: {rebalance: {}}}
  - {after: drain, phase: copying, kill: {target: {role: store_leader}, duration_s: 1}}
  - {after: drain, phase: copying, crash: {target: {name: core-s1}, duration_s: 1, expect_no_loss: true}}
  - {name: loss, after: return, phase: copying, crash: {target: {name: core-s2}, duration_s: 1, expect_no_loss: true}}

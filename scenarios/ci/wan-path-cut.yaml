version: 1
description: >
  wan-path-cut.yaml with 3 tenants and no controller during the cuts. The path fails in both
  directions, and later in one.
topology:
  sites:
    - name: edge
      machines:
        - {name: edge-host, count: 3, switches: [{name: edge-s}]}
        - {name: edge-border, switches: [{name: edge-gw, gateway: true}]}
    - name: core
      machines:
        - {name: core-host, count: 3, switches: [{name: core-s}]}
        - {name: core-border, switches: [{name: core-gw, gateway: true}]}
    - name: metro
      machines:
        - {name: metro-host, count: 2, switches: [{name: metro-s}]}
  links:
    - {sites: [edge, core], rtt_ms: 30}
    - {sites: [edge, metro], rtt_ms: 10}
    - {sites: [metro, core], rtt_ms: 25, mtu: 1024}
tenants:
  - count: 3
    slice:
      name: tenant
      attachments: [{name: lan, gateway: edge-gw}, {name: wan, gateway: core-gw}]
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
    traffic: {packets_per_s: 1000, persistent_flows: 1000, new_flows_per_s: 50, translated: true}
warmup_s: 2
events:
  - partition: {target: {name: "c[0-9]", count: 3}, channels: [control], duration_s: 16}
  - at_s: 1
    partition: &cut
      target: {site: edge}
      scope: site
      peers: {site: core}
      duration_s: 4
      expect_traffic: true
  - {at_s: 11, partition: {<<: *cut, direction: outbound}}

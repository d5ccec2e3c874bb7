version: 1
description: >
  The tenants of wan-path-cut.yaml with remote replicas, and no event. The steady delay above that of
  remote-replica-control.yaml is their cost.
topology:
  sites:
    - name: edge
      machines:
        - {name: edge-host, count: 4, switches: [{name: edge-s}]}
        - {name: edge-border, switches: [{name: edge-gw, gateway: true}]}
    - name: core
      machines:
        - {name: core-host, count: 4, switches: [{name: core-s}]}
        - {name: core-border, switches: [{name: core-gw, gateway: true}]}
    - name: metro
      machines:
        - {name: metro-host, count: 3, switches: [{name: metro-s}]}
  links:
    - {sites: [edge, core], rtt_ms: 30, bits_per_s: 1e9}
    - {sites: [edge, metro], rtt_ms: 10, bits_per_s: 1e9}
    - {sites: [metro, core], rtt_ms: 25, bits_per_s: 1e9}
tenants:
  - count: 12
    zipf_exponent: 1
    slice:
      name: tenant
      remote_replica: true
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
    traffic: {packets_per_s: 60000, persistent_flows: 120000, new_flows_per_s: 1200, zipf_exponent: 1, translated: true}
warmup_s: 3
timeout_s: 60
duration_s: 10

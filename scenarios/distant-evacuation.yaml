version: 1
description: >
  100 tenants of 5,000 flows leave a site, over a link of 120 ms without loss or bottleneck. Their
  moves wait for round trips, and use almost no bandwidth. Fits 8 cores.
  Target: the site is safe to stop within 10 s.
topology:
  sites:
    - name: old
      machines:
        - {name: old-host, count: 3, switches: [{name: old-s}]}
    - name: new
      machines:
        - {name: new-host, count: 3, switches: [{name: new-s}]}
        - {name: edge, count: 2, switches: [{name: gw, gateway: true}]}
  links:
    - {sites: [old, new], rtt_ms: 120}
tenants:
  - count: 100
    slice:
      name: tenant
      attachments: [{name: lan, gateway: gw1}, {name: wan, gateway: gw2}]
      vswitches:
        - name: filter
          initial_switch: old-s*
          functions:
            - firewall:
                rules: [{action: allow, from: inside}]
                timeouts: {udp_s: 3600, udp_stream_s: 3600, icmp_s: 3600}
    traffic: {packets_per_s: 100, persistent_flows: 5000, setup_packets_per_s: 1000}
warmup_s: 3
events:
  - {operation: {drain: {of: {site: old}}}}

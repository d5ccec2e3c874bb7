version: 1
description: >
  Copies a firewall with 1 million flows 6 times over a link of 300 Mbit/s and 20 ms, which the copy
  saturates. Another tenant uses half of that link in each direction.
topology:
  controllers: {cpus: 28-31}
  traffic_cpus: 20-23
  network_cpus: 24-27
  sites:
    - name: near
      machines:
        - {name: near-edge, count: 3, switches: [{name: near-gw, gateway: true, cpus: 0-5, cpus_per_switch: 2}]}
        - {name: near-host, count: 3, switches: [{name: near-s, cpus: 8-13, cpus_per_switch: 2}]}
    - name: far
      machines:
        - {name: far-edge, switches: [{name: far-gw, gateway: true, cpus: 6-7}]}
        - {name: far-host, count: 3, switches: [{name: far-s, cpus: 14-19, cpus_per_switch: 2}]}
  links:
    - {sites: [near, far], rtt_ms: 20, bits_per_s: 300000000}
tenants:
  - slice:
      name: acme
      attachments: [{name: lan, gateway: near-gw1}, {name: wan, gateway: near-gw2}]
      vswitches:
        - name: edge
          site: near
          functions:
            - &firewall
              firewall:
                rules: [{action: allow, from: inside}]
                timeouts: {udp_s: 3600, udp_stream_s: 3600, icmp_s: 3600}
    traffic: {packets_per_s: 2000, persistent_flows: 1000000, setup_packets_per_s: 600000}
  - slice:
      name: bystander
      attachments: [{name: lan, gateway: near-gw3}, {name: wan, gateway: far-gw}]
      vswitches: [{name: edge, site: near, functions: [*firewall]}]
    traffic: {packets_per_s: 80000, persistent_flows: 10000, setup_packets_per_s: 20000}
warmup_s: 3
events:
  - repeat: 6
    interval_s: 2
    when_protected: true
    cycle:
      - move: {of: acme/edge, to: {site: far}}
      - move: {of: acme/edge, to: {site: near}}

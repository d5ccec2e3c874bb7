version: 1
description: >
  The highest lossless rate of 64-byte packets through one primary with a firewall and a NAT, spread
  uniformly over 1 million flows. Six trials take about 5 minutes. Sized for 32 cores.
topology:
  controllers: {cpus: 24-31}
  traffic_cpus: 12-23
  sites:
    - name: core
      machines:
        - name: host
          count: 3
          switches:
            - {name: s, cpus: 0-7, cpus_per_switch: 2, capacity: {flows: 40000000, packets_per_s: 40000000}}
        - name: edge
          count: 2
          switches:
            - {name: gw, gateway: true, cpus: 8-11, cpus_per_switch: 2}
tenants:
  - slice:
      name: acme
      limits: {packets_per_s: 20000000, flows: 20000000}
      attachments: [{name: lan, gateway: gw1}, {name: wan, gateway: gw2}]
      vswitches:
        - name: edge
          functions:
            - firewall:
                rules: [{action: allow, from: inside}]
                timeouts: {udp_s: 120, icmp_s: 120}
            - nat: {pool: [203.0.113.0/26]}
    traffic:
      sizes: [{bytes: 64}]
      persistent_flows: 1000000
      translated: true
      setup_packets_per_s: 1000000
warmup_s: 2
duration_s: 30
search: {rate: packets_per_s, minimum: 1500000, maximum: 12000000}

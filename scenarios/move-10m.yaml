version: 1
description: >
  Moves a firewall with 10 million flows 10 times under 300,000 packets/s. Compare with move-10k.yaml:
  the delay that a move adds must not depend on the size of the table.
topology:
  controllers: {cpus: 24-31}
  traffic_cpus: 12-23
  sites:
    - name: core
      machines:
        - name: host
          count: 4
          switches:
            - {name: s, cpus: 0-7, cpus_per_switch: 2, capacity: {flows: 20000000}}
        - name: edge
          count: 2
          switches:
            - {name: gw, gateway: true, cpus: 8-11, cpus_per_switch: 2}
tenants:
  - slice:
      name: acme
      limits: {packets_per_s: 2000000, flows: 12000000}
      attachments: [{name: lan, gateway: gw1}, {name: wan, gateway: gw2}]
      vswitches:
        - name: edge
          functions:
            - firewall:
                rules: [{action: allow, from: inside}]
                timeouts: {udp_s: 3600, udp_stream_s: 3600, icmp_s: 3600}
    traffic:
      packets_per_s: 300000
      persistent_flows: 10000000
      zipf_exponent: 1
      setup_packets_per_s: 1000000
warmup_s: 3
events:
  - {move: {of: acme/edge}, repeat: 10, interval_s: 6}

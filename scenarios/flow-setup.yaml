version: 1
description: >
  The highest lossless rate of new flows through one firewall primary. Each flow is a UDP request, its
  reply and a last packet, and as many entries expire as are created. Six trials take about 5
  minutes. Sized for 32 cores.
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
                timeouts: {udp_s: 3, udp_stream_s: 3}
    traffic:
      sizes: [{bytes: 64}]
      protocols: {udp: 1}
      short_flow_lifetime_s: 0.1
      setup_packets_per_s: 2000000
      warm_up_window: 8192
warmup_s: 4
duration_s: 30
search: {rate: new_flows_per_s, minimum: 500000, maximum: 4000000}

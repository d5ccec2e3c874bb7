version: 1
description: repeated-moves-with-backlog.yaml with 8 moves, at a fifth of the rate and the bandwidth.
topology:
  sites:
    - name: east
      machines:
        - {name: east-host, count: 4, switches: [{name: e}]}
        - {name: east-edge, switches: [{name: gw1, gateway: true}]}
    - name: west
      machines:
        - {name: west-host, count: 4, switches: [{name: w}]}
        - {name: west-edge, switches: [{name: gw2, gateway: true}]}
  links: [{sites: [east, west], rtt_ms: 20, bits_per_s: 60000000}]
tenants:
  - slice:
      name: acme
      limits: {bits_per_s: 150000000}
      attachments: [{name: lan, gateway: gw1}, {name: wan, gateway: gw2}]
      vswitches:
        - name: a
          initial_switch: e1
          functions:
            - meter: {idle_timeout_s: 600}
            - firewall: {rules: [{action: allow, from: inside}], timeouts: {udp_s: 600, icmp_s: 600}}
        - name: b
          initial_switch: w1
          functions:
            - firewall: {rules: [{action: allow, from: inside}], timeouts: {udp_s: 600, icmp_s: 600}}
    traffic:
      packets_per_s: 3000
      setup_packets_per_s: 5000
      reverse_share: 0
      sizes: [{bytes: 1518}]
      persistent_flows: 1000
      protocols: {udp: 1}
      rate_changes: [{at_s: 0.5, factor: 3}, {at_s: 1.5, factor: 1}]
events:
  - {move: {of: acme/a, to: {site: east}}, repeat: 4, interval_s: 0.5}
  - {move: {of: acme/b, to: {site: west}}, repeat: 4, interval_s: 0.5}

version: 1
description: wan-drain.yaml with 5 vswitches and a link of 30 Mbit/s.
topology:
  sites:
    - name: core
      machines:
        - {name: host, count: 3, switches: [{name: s}]}
        - {name: edge, count: 2, switches: [{name: gw, gateway: true}]}
    - name: west
      machines:
        - {name: west-host, count: 3, switches: [{name: w}]}
  links: [{sites: [core, west], rtt_ms: 6, bits_per_s: 30000000}]
tenants:
  - count: 5
    slice:
      name: acme
      attachments: [{name: lan, gateway: gw1}, {name: wan, gateway: gw2}]
      vswitches:
        - name: edge
          initial_switch: w*
          functions:
            - firewall: {rules: [{action: allow, from: inside}], timeouts: {udp_s: 600, icmp_s: 600}}
    traffic: {packets_per_s: 150, persistent_flows: 3000, setup_packets_per_s: 4000}
events:
  - operation: {drain: {of: {site: west}}}

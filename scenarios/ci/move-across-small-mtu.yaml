version: 1
description: A move puts a hop with an MTU of 1,300 bytes into the path of full-size frames.
topology:
  sites:
    - name: core
      machines:
        - {name: host, count: 3, switches: [{name: s}]}
    - name: border
      machines:
        - {name: edge, count: 2, switches: [{name: gw, gateway: true}]}
    - name: west
      machines:
        - {name: west-host, count: 3, switches: [{name: w}]}
  links: [{sites: [border, west], rtt_ms: 2, mtu: 1300}]
tenants:
  - slice:
      name: acme
      attachments: [{name: lan, gateway: gw1}, {name: wan, gateway: gw2}]
      vswitches:
        - name: edge
          initial_switch: s1
          initial_backups: [s2, s3]
          functions:
            - firewall: {rules: [{action: allow, from: inside}], timeouts: {udp_s: 600, icmp_s: 600}}
    traffic: {packets_per_s: 2000, persistent_flows: 1000}
timeout_s: 30
events:
  - move: {of: acme, to: {name: w1}}

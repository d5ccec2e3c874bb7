version: 1
description: wan-copy-jitter.yaml with 10,000 flows.
topology:
  sites:
    - name: core
      machines:
        - {name: host, count: 3, switches: [{name: s}]}
        - {name: edge, count: 2, switches: [{name: gw, gateway: true}]}
    - name: west
      machines:
        - {name: west-host, count: 3, switches: [{name: w}]}
  links: [{sites: [core, west], rtt_ms: 20}]
tenants:
  - slice:
      name: acme
      attachments: [{name: lan, gateway: gw1}, {name: wan, gateway: gw2}]
      vswitches:
        - name: edge
          initial_switch: s1
          functions:
            - firewall: {rules: [{action: allow, from: inside}], timeouts: {udp_s: 600, icmp_s: 600}}
    traffic: {packets_per_s: 1000, persistent_flows: 1000, idle_flows: 9000}
events:
  - name: jitter
    impair: {target: {name: w*, count: 3}, peers: {site: core}, impairment: {jitter_ms: 1}}
  - {after: jitter, move: {of: acme, to: {name: w1}}}

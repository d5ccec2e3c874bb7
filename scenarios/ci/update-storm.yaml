version: 1
description: >
  300 moves among 100 switches. One switch gets its updates late, and the controller beside the
  store's leader restarts during the moves.
topology:
  sites:
    - name: site
      count: 4
      machines:
        - {name: host, count: 24, switches: [{name: s}]}
        - {name: edge, switches: [{name: gw, gateway: true}]}
tenants:
  - count: 30
    traffic: {packets_per_s: 20, persistent_flows: 100}
    slice:
      name: tenant
      attachments: [{name: lan, gateway: gw*}, {name: wan, gateway: gw1}]
      vswitches:
        - name: edge
          functions:
            - firewall:
                rules: [{action: allow, from: inside}]
                timeouts: {udp_s: 7200, udp_stream_s: 7200, icmp_s: 7200}
events:
  - name: late-switch
    impair: {target: {name: s1}, direction: inbound, channels: [control], impairment: {delay_ms: 500}}
  - {name: first-half, after: late-switch, repeat: 150, concurrency: 4, move: {of: "*", exclusive: true}}
  - {after: first-half, repeat: 150, concurrency: 4, move: {of: "*", exclusive: true}}
  - {after: first-half, delay_s: 0.2, restart: {target: {role: store_leader}}}

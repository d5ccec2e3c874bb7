version: 1
description: >
  100 random moves, also of adjacent vswitches at once, with cancellations, under 1% loss and
  late and reordered controller updates.
topology:
  sites:
    - name: core
      machines:
        - {name: host, count: 5, switches: [{name: s}]}
        - {name: edge, count: 2, switches: [{name: gw, gateway: true}]}
tenants:
  - count: 2
    slice:
      name: tenant
      attachments: [{name: lan, gateway: gw1}, {name: wan, gateway: gw2}]
      vswitches:
        - name: filter
          functions:
            - policer: {from_inside: {packets_per_s: 1000000}, per_subscriber: true}
            - meter: {idle_timeout_s: 3600}
            - firewall:
                rules: [{action: allow, from: inside}]
                timeouts: {udp_s: 3600, udp_stream_s: 3600}
        - name: nat
          functions:
            - nat: {pool: [203.0.113.0/28], timeouts: {udp_s: 3600}}
        - name: balancer
          functions:
            - load_balancer:
                backend_port: outside
                timeouts: {udp_s: 3600}
                services:
                  - &service
                    protocol: tcp
                    address: 198.18.0.1
                    port: 443
                    backends: [{address: 10.9.0.1}, {address: 10.9.0.2}, {address: 10.9.0.3}]
                  - {<<: *service, protocol: udp}
            - router:
                ports:
                  - {name: inside, addresses: 192.0.2.1/30}
                  - {name: outside, addresses: 10.9.0.254/24}
                routes: [{prefixes: 203.0.113.0/28, port: inside}]
    traffic:
      packets_per_s: 1000
      persistent_flows: 500
      new_flows_per_s: 20
      protocols: {tcp: 60, udp: 40}
      server_count: 1
      translated: true
events:
  - impair: {channels: [tunnel], impairment: {loss: 0.01, duplication: 0.001, reordering: 0.01}}
  # Each connection has its own jitter, so the updates of different controllers overtake each other.
  - impair: {channels: [control], impairment: {jitter_ms: 20}}
  - name: late-switch
    impair: {target: {name: s1}, direction: inbound, channels: [control], impairment: {delay_ms: 200}}
  - name: moves
    after: late-switch
    repeat: 100
    concurrency: 4
    move: {of: "*/*", exclusive: true}
  - {after: moves, phase: copying, probability: 0.05, concurrency: 4, cancel: {}}
  - {after: moves, phase: armed, probability: 0.05, concurrency: 4, cancel: {}}

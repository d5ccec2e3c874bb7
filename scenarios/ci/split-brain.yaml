version: 1
description: Partitions and restarts during moves. A minority must refuse moves, and traffic must flow.
topology:
  switch_rtt_ms: 2
  sites:
    - name: core
      machines:
        - {name: host, count: 5, switches: [{name: s}]}
        - {name: edge, count: 2, switches: [{name: gw, gateway: true}]}
tenants:
  - slice:
      name: acme
      attachments: [{name: lan, gateway: gw1}, {name: wan, gateway: gw2}]
      vswitches:
        - name: edge
          functions:
            - policer: {from_inside: {packets_per_s: 1000000}, per_subscriber: true}
            - meter: {idle_timeout_s: 3600}
            - firewall:
                rules: [{action: allow, from: inside}]
                timeouts: {udp_s: 3600, udp_stream_s: 3600}
            - nat: {pool: [203.0.113.0/28], timeouts: {udp_s: 3600}}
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
      packets_per_s: 2000
      persistent_flows: 2000
      protocols: {tcp: 60, udp: 40}
      server_count: 1
      translated: true
events:
  - {name: delay, impair: {channels: [control], impairment: {delay_ms: 20}}}
  - {name: moves, after: delay, when_protected: true, repeat: 6, move: {of: acme/edge}}
  - after: moves
    phase: armed
    cycle:
      - partition: &fault {target: {role: source, of: acme/edge}, duration_s: 0.5, expect_traffic: true}
      - kill: {<<: *fault, target: {role: target, of: acme/edge}}
      - partition: {<<: *fault, target: {role: store_leader}, expect_refusal_of: acme}
      - pause: {<<: *fault, target: {role: controller_majority}, expect_refusal_of: acme}
      - partition: {<<: *fault, direction: inbound}
      - restart: {target: {role: controller}, old_disk: true}

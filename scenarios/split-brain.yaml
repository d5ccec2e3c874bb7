version: 1
description: >
  At each phase of a move, kills, pauses or cuts off its source, its target, a backup, a controller or
  a controller majority: 80 faults. Traffic must flow during each, and a minority must refuse moves.
topology:
  controllers: {machines: [control1, control2, control3]}
  sites:
    - name: core
      machines:
        - {name: host, count: 6, clock_offset_s: 3600, switches: [{name: s, poll_us: 0}]}
        - {name: edge, count: 2, switches: [{name: gw, gateway: true, poll_us: 0}]}
        - {name: control, count: 3, clock_offset_s: -100}
tenants:
  - slice:
      name: acme
      attachments: &attachments [{name: lan, gateway: gw1}, {name: wan, gateway: gw2}]
      vswitches:
        - &edge
          name: edge
          functions:
            - policer: {from_inside: {packets_per_s: 1000000}, per_subscriber: true}
            - meter: {idle_timeout_s: 3600}
            - firewall:
                rules: [{action: allow, from: inside}]
                timeouts: {udp_s: 60, udp_stream_s: 60}
            - nat: {pool: [203.0.113.0/28], timeouts: {udp_s: 60}}
            - load_balancer:
                backend_port: outside
                timeouts: {udp_s: 60}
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
    traffic: &traffic
      packets_per_s: 20000
      persistent_flows: 20000
      new_flows_per_s: 50
      keepalive_s: 20
      protocols: {tcp: 60, udp: 40}
      server_count: 1
      translated: true
  - slice: {name: bystander, attachments: *attachments, vswitches: [*edge]}
    traffic: {<<: *traffic, packets_per_s: 2000, persistent_flows: 2000}
events:
  # Stretches the armed phase to about 20 ms before the handoff and 20 ms after it.
  - {name: delay, impair: {channels: [control], impairment: {delay_ms: 20}}}
  - name: copying
    after: delay
    when_protected: true
    repeat: 20
    move: &move {of: acme/edge, copy_bytes_per_s: 30000000}
  - after: copying
    phase: copying
    delay_s: 0.05
    cycle: &faults
      - kill: &source {target: {role: source, of: acme/edge}, duration_s: 0.5, expect_traffic: true}
      - pause: *source
      - partition: *source
      - kill: &target {target: {role: target, of: acme/edge}, duration_s: 0.5, expect_traffic: true}
      - pause: *target
      - partition: *target
      - kill: &backup {target: {role: backup, of: acme/edge}, duration_s: 1.5, expect_traffic: true}
      - pause: *backup
      - partition: *backup
      - kill: &leader
          target: {role: store_leader}
          duration_s: 1
          expect_traffic: true
          expect_refusal_of: bystander
      - pause: *leader
      - partition: *leader
      - kill: &majority
          target: {role: controller_majority}
          duration_s: 1
          expect_traffic: true
          expect_refusal_of: bystander
      - pause: *majority
      - partition: *majority
      - partition:
          {target: {role: source, of: acme/edge}, direction: inbound, duration_s: 0.5, expect_traffic: true}
      - partition:
          {target: {role: source, of: acme/edge}, direction: outbound, duration_s: 0.5, expect_traffic: true}
      # The source still reaches the gateways, so only the commit rule stops it.
      - partition:
          target: {role: source, of: acme/edge}
          peers: {name: "[cs]*"}
          duration_s: 0.5
          expect_traffic: true
      - restart: {target: {role: controller}, old_disk: true}
      - restart: {target: {role: store_leader}, empty_disk: true}
  - {name: armed, after: copying, when_protected: true, repeat: 20, move: *move}
  - {after: armed, phase: armed, cycle: *faults}
  - {name: handoff, after: armed, when_protected: true, repeat: 20, move: *move}
  - {after: handoff, phase: armed, delay_s: 0.02, cycle: *faults}
  - {name: committed, after: handoff, when_protected: true, repeat: 20, move: *move}
  - {after: committed, phase: finished, cycle: *faults}

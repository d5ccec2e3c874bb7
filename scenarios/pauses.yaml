version: 1
description: 200 pauses of 20 ms of a primary, half of them during moves. None may cost a packet.
topology:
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
            - meter: {idle_timeout_s: 3600}
            - firewall:
                rules: [{action: allow, from: inside}]
                timeouts: {udp_s: 3600, udp_stream_s: 3600, icmp_s: 3600}
    traffic: {packets_per_s: 200000, persistent_flows: 100000, new_flows_per_s: 2000}
warmup_s: 2
events:
  - name: pauses
    repeat: 100
    interval_s: 0.1
    pause: {target: {role: primary, of: acme/edge}, duration_s: 0.02, expect_no_loss: true}
  - {name: moves, after: pauses, when_protected: true, repeat: 100, move: {of: acme/edge}}
  - after: moves
    phase: armed
    cycle:
      - pause: &source {target: {role: source, of: acme/edge}, duration_s: 0.02, expect_no_loss: true}
      - pause: {<<: *source, target: {role: target, of: acme/edge}}

version: 1
description: Pauses and a controller's death during moves, none of which may cost a packet.
topology:
  switch_rtt_ms: 2
  sites:
    - name: core
      machines:
        - {name: host, count: 4, switches: [{name: s}]}
        - {name: edge, count: 2, switches: [{name: gw, gateway: true}]}
tenants:
  - slice:
      name: acme
      attachments: [{name: lan, gateway: gw1}, {name: wan, gateway: gw2}]
      vswitches:
        - name: edge
          functions:
            - firewall:
                rules: [{action: allow, from: inside}]
                timeouts: {udp_s: 600, udp_stream_s: 600, icmp_s: 600}
            - meter: {idle_timeout_s: 600}
    traffic: {packets_per_s: 4000, persistent_flows: 10000}
events:
  - {name: backup-pause, pause: {target: {role: backup, of: acme/edge}, duration_s: 0.3}}
  - {name: moves, after: backup-pause, move: {of: acme/edge, copy_bytes_per_s: 2000000}, repeat: 2}
  - {after: moves, phase: copying, pause: {target: {role: source, of: acme/edge}, duration_s: 0.02}}
  - {after: moves, phase: copying, repeat: 1, kill: {target: {role: store_leader}}}

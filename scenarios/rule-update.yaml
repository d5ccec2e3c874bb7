version: 1
description: >
  Adds one rule to a firewall's 3,500 and removes it again, under 130,000 new flows/s: 4 times alone,
  then twice in each of 4 moves, then during a failover. Sized for 16 cores.
topology:
  sites:
    - name: core
      machines:
        - {name: host, count: 5, switches: [{name: s}]}
        - {name: edge, count: 2, switches: [{name: gw, gateway: true}]}
tenants:
  - slice: &original
      name: acme
      attachments: &attachments [{name: lan, gateway: gw1}, {name: wan, gateway: gw2}]
      limits: &limits {flows: 2000000}
      vswitches:
        - name: edge
          functions:
            - firewall:
                rules: [{action: allow, from: inside}]
                timeouts: &timeouts {udp_s: 3, udp_stream_s: 3}
    filler_rule_count: 3499
    traffic:
      new_flows_per_s: 130000
      sizes: [{bytes: 64}]
      protocols: {udp: 1}
      short_flow_lifetime_s: 0.1
warmup_s: 4
events:
  - at_s: 2
    update: &extended
      name: acme
      attachments: *attachments
      limits: *limits
      vswitches:
        - name: edge
          functions:
            - firewall:
                rules: [{action: drop, destination_ports: ["23"]}, {action: allow, from: inside}]
                timeouts: *timeouts
  - {at_s: 5, update: *original}
  - {at_s: 8, update: *extended}
  - {at_s: 11, update: *original}
  # The copy is slowed, so that it outlasts the controller's handling of the updates.
  - {name: moves, at_s: 14, move: {of: acme/edge, copy_bytes_per_s: 10000000}, repeat: 4, interval_s: 2}
  - {after: moves, phase: copying, update: *extended}
  - {after: moves, phase: copying, delay_s: 1, update: *original}
  - {name: last-update, after: moves, delay_s: 2, update: *extended}
  - {after: last-update, kill: {target: {role: primary, of: acme/edge}}}

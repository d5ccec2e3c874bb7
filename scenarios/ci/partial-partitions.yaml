version: 1
description: Partial and one-way partitions of the primary. Traffic must resume during each.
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
            - meter: {idle_timeout_s: 3600}
            - firewall:
                rules: [{action: allow, from: inside}]
                timeouts: {udp_s: 3600, udp_stream_s: 3600, icmp_s: 3600}
    traffic: {packets_per_s: 2000, persistent_flows: 500}
events:
  - repeat: 7
    when_protected: true
    cycle:
      # It reaches only its backups.
      - partition: &cut
          target: {role: primary, of: acme/edge}
          peers: {name: "[cg]*"}
          duration_s: 0.5
          expect_traffic: true
      - partition: {<<: *cut, direction: inbound}
      - partition: {<<: *cut, direction: outbound}
      # It answers the controllers, but cannot commit.
      - partition: {<<: *cut, peers: {name: "[gs]*"}, direction: outbound}
      - partition: {<<: *cut, peers: {name: "[gs]*"}, direction: inbound}
      - partition: {<<: *cut, peers: {name: "s*"}, direction: outbound}
      # One controller and one gateway lose it.
      - partition: {<<: *cut, peers: {name: "[cg]*1"}}

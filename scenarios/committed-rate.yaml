version: 1
description: >
  A tenant sends 65 Mbit/s over a link of 100 Mbit/s and 10 ms. Three neighbors on other switches
  each raise their rate from 2 to 40 Mbit/s for 4 s, during which the tenant's vswitch moves.
  Targets: the one_way_p99_us of `contracted` <= 30,000 and its worst_delay_ms <= 100, no loss, and
  the move commits.
topology:
  sites:
    - name: edge
      machines:
        - {name: edge-border, count: 4, switches: [{name: edge-gw, gateway: true}]}
    - name: core
      machines:
        - {name: core-host, count: 4, switches: [{name: core-s}]}
        - {name: core-border, switches: [{name: core-gw, gateway: true}]}
  links:
    - {sites: [edge, core], rtt_ms: 10, bits_per_s: 100e6, declared: true}
tenants:
  - slice:
      name: contracted
      limits: {bits_per_s: 70e6}
      attachments:
        - {name: lan, gateway: edge-gw1, contract: {committed_bits_per_s: 70e6}}
        - {name: wan, gateway: core-gw}
      vswitches: &vswitches
        - name: filter
          site: core
          functions:
            - firewall:
                rules: [{action: allow, from: inside}]
                timeouts: {udp_s: 3600, udp_stream_s: 3600, icmp_s: 3600}
    traffic: &traffic
      packets_per_s: 5800
      reverse_share: 0
      sizes: [{bytes: 1400}]
      persistent_flows: 1000
      setup_packets_per_s: 2000
  - count: 3
    slice:
      name: neighbor
      attachments: [{name: lan, gateway: "edge-gw[234]"}, {name: wan, gateway: core-gw}]
      vswitches: *vswitches
    traffic:
      <<: *traffic
      packets_per_s: 180
      rate_changes: [{at_s: 4, factor: 20}, {at_s: 8, factor: 1}]
warmup_s: 2
duration_s: 10
timeout_s: 60
events:
  - {at_s: 4, move: {of: contracted/filter, to: {site: core}}}

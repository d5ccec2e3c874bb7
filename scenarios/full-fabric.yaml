version: 1
description: >
  Consolidates 2,000 switches in 64 sites under 40 million packets/s of 400 tenants with 40 million
  flows. The store's leader and a machine are lost halfway. It needs separate machines; see
  docs/lab.md.
topology:
  sites:
    - name: core
      count: 4
      machines:
        - name: core-host
          count: 13
          switches: [{name: cs, count: 8, capacity: {flows: 3000000, packets_per_s: 1000000}}]
        - {name: core-gateway, count: 10, switches: [{name: cg, gateway: true}]}
        - {name: core-lanes, switches: [{name: cl, count: 2, gateway: true}]}
    # Each of these serves one of the four largest tenants.
    - name: edge-metro
      count: 4
      machines:
        - {name: metro-host, count: 5, switches: [{name: ms, count: 5, capacity: {packets_per_s: 1000000}}]}
        - {name: metro-lanes, switches: [{name: ml, count: 2, gateway: true}]}
    - name: edge
      count: 56
      machines:
        - {name: edge-host, count: 5, switches: [{name: es, count: 5, capacity: {packets_per_s: 1000000}}]}
        - {name: edge-gateway, switches: [{name: eg, gateway: true}]}
  links:
    - {sites: [core*, "edge*[13579]"], rtt_ms: 10}
    - {sites: [core*, "edge*[02468]"], rtt_ms: 40}
# The rates follow Zipf's law with an exponent of about 0.6, and each flow has 1 packet/s on average.
# Each slice starts in the site of its first gateway.
tenants:
  - traffic: &large_traffic
      packets_per_s: 1570000
      persistent_flows: 1570000
      zipf_exponent: 1
      sizes: [{bytes: 64}]
      translated: true
      setup_packets_per_s: 80000
      warm_up_window: 8192
    slice: &large_slice
      name: large1
      limits: {packets_per_s: 2000000, flows: 8000000}
      attachments:
        - {name: lan, gateways: [ml1, ml2], all_active: true}
        - {name: wan, gateways: [cl1, cl2], all_active: true}
      vswitches:
        - name: edge
          sharding: {min_shards: 4, max_shards: 4}
          functions:
            - &firewall
              firewall:
                rules: [{action: allow, from: inside}]
                timeouts: {udp_s: 7200, udp_stream_s: 7200, icmp_s: 7200}
            - &nat
              nat: {pool: [203.0.113.0/24], timeouts: {udp_s: 7200, icmp_s: 7200}}
  - traffic:
      packets_per_s: 700000
      new_flows_per_s: 150000
      sizes: [{bytes: 64}]
      setup_packets_per_s: 35000
    slice:
      name: short-flows
      limits: {flows: 8000000}
      attachments:
        - {name: lan, gateways: [ml3, ml4], all_active: true}
        - {name: wan, gateways: [cl3, cl4], all_active: true}
      vswitches:
        - name: edge
          sharding: {min_shards: 4, max_shards: 4}
          functions:
            - firewall:
                rules: [{action: allow, from: inside}]
                timeouts: {tcp_closing_s: 10, udp_s: 90, udp_stream_s: 90, icmp_s: 90}
  - traffic: {<<: *large_traffic, packets_per_s: 1030000, persistent_flows: 1030000}
    slice:
      <<: *large_slice
      name: large2
      attachments:
        - {name: lan, gateways: [ml5, ml6], all_active: true}
        - {name: wan, gateways: [cl5, cl6], all_active: true}
  - traffic: {<<: *large_traffic, packets_per_s: 810000, persistent_flows: 810000}
    slice:
      <<: *large_slice
      name: large3
      attachments:
        - {name: lan, gateways: [ml7, ml8], all_active: true}
        - {name: wan, gateways: [cl7, cl8], all_active: true}
  - count: 132
    zipf_exponent: 0.5
    traffic: &group_traffic
      packets_per_s: 11970000
      persistent_flows: 12200000
      zipf_exponent: 1
      sizes: [{bytes: 64}]
      setup_packets_per_s: 600000
      warm_up_window: 4096
    slice:
      name: firewall
      attachments: [{name: lan, gateway: cg*}, {name: wan, gateway: eg*}]
      vswitches: [{name: filter, functions: [*firewall]}]
  - count: 132
    zipf_exponent: 0.5
    traffic: {<<: *group_traffic, translated: true}
    slice:
      name: nat
      attachments: [{name: lan, gateway: eg*}, {name: wan, gateway: cg*}]
      vswitches: [{name: filter, functions: [*firewall]}, {name: nat, functions: [*nat]}]
  - count: 132
    zipf_exponent: 0.5
    traffic: {<<: *group_traffic, translated: true, server_count: 1, protocols: {tcp: 60, udp: 40}}
    slice:
      name: balancer
      attachments: [{name: lan, gateway: eg*}, {name: wan, gateway: cg*}]
      vswitches:
        - name: balancer
          functions:
            - *firewall
            - load_balancer:
                backend_port: outside
                timeouts: {udp_s: 7200}
                services:
                  - &service
                    protocol: tcp
                    address: 198.18.0.1
                    port: 443
                    backends: [{address: 10.9.0.1}, {address: 10.9.0.2}, {address: 10.9.0.3}]
                  - {<<: *service, protocol: udp}
warmup_s: 10
timeout_s: 900
events:
  - {name: consolidation, at_s: 1, operation: {consolidate: {}}}
  - {after: consolidation, phase: halfway, kill: {target: {role: store_leader}}}
  - {after: consolidation, phase: halfway, crash: {target: {role: primary, of: nat1/nat}, scope: machine}}

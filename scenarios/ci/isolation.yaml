version: 1
description: >
  isolation.yaml with 6 tenants and 10 moves.
topology:
  sites:
    - name: core
      machines:
        - {name: host, count: 5, switches: [{name: s}]}
        - {name: edge, count: 2, switches: [{name: gw, gateway: true}]}
tenants:
  # Every tenant also has the same NAT pool, service address and backends.
  - count: 3
    slice:
      name: tenant
      attachments: &attachments [{name: lan, gateway: gw1}, {name: wan, gateway: gw2}]
      vswitches: &vswitches
        - name: access
          functions:
            - policer: {from_inside: {packets_per_s: 100000}, per_subscriber: true}
            - firewall:
                rules: [{action: allow, from: inside}]
                timeouts: {udp_s: 600, udp_stream_s: 600}
            - meter: {}
            - nat: {pool: [203.0.113.0/30], timeouts: {udp_s: 600}}
        - name: service
          functions:
            - load_balancer:
                backend_port: outside
                timeouts: {tcp_established_s: 600, udp_s: 600}
                services:
                  - name: web
                    protocol: tcp
                    address: 198.18.0.1
                    port: 443
                    backends: &backends [{address: 172.16.0.1}, {address: 172.16.0.2, weight: 2}]
                  - {name: quic, protocol: udp, address: 198.18.0.1, port: 443, backends: *backends}
            - router:
                ports:
                  - {name: inside, addresses: 192.0.2.1/30}
                  - {name: outside, addresses: 172.16.0.254/24}
                routes: [{prefixes: 203.0.113.0/30, port: inside}]
    traffic: &traffic
      packets_per_s: 500
      persistent_flows: 500
      new_flows_per_s: 20
      reset_share: 0.2
      zipf_exponent: 1
      protocols: {tcp: 3, udp: 2}
      server_count: 1
      translated: true
      unsolicited_per_s: 10
      malformed_per_s: 10
  - count: 2
    slice: {name: guest, attachments: *attachments, vswitches: *vswitches}
    traffic: *traffic
  - slice:
      name: flooder
      limits: {packets_per_s: 2000}
      attachments: *attachments
      vswitches: *vswitches
    traffic:
      packets_per_s: 10000
      reverse_share: 0
      sizes: [{bytes: 64}]
      persistent_flows: 500
      protocols: {udp: 1}
      server_count: 1
      translated: true
      setup_packets_per_s: 500
events:
  - {move: {of: "tenant*/*"}, repeat: 9, concurrency: 1, interval_s: 0.2}
  - {move: {of: "flooder/*"}, repeat: 1, interval_s: 0.5}
  - {name: deletion1, at_s: 1, delete: {slice: guest1}}
  - {name: creation1, after: deletion1, create: {slice: guest1}}

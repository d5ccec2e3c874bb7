version: 1
description: >
  Clients in three edge sites reach load-balanced servers through a router, while the router, the
  load balancer and one site's firewall move.
topology:
  sites:
    - name: core
      machines:
        - {name: host, count: 5, switches: [{name: s}]}
        - {name: core-edge, switches: [{name: gw-core, gateway: true}]}
    - {name: east, machines: [{name: east-edge, switches: [{name: gw-east, gateway: true}]}]}
    - {name: west, machines: [{name: west-edge, switches: [{name: gw-west, gateway: true}]}]}
    - {name: north, machines: [{name: north-edge, switches: [{name: gw-north, gateway: true}]}]}
tenants:
  - slice:
      name: retail
      attachments:
        - {name: east, gateway: gw-east}
        - {name: west, gateway: gw-west}
        - {name: north, gateway: gw-north}
        - {name: servers, gateway: gw-core}
      vswitches:
        - name: filter
          functions:
            - firewall:
                rules: [{action: allow, from: inside}]
                timeouts: {udp_s: 600, udp_stream_s: 600}
        - name: core
          functions:
            - router:
                ports: [{name: east}, {name: west}, {name: north}, {name: servers}]
                routes:
                  - {prefixes: [10.0.0.0/16, "fd00::a00:0/112"], port: east}
                  - {prefixes: [10.1.0.0/16, "fd00::a01:0/112"], port: west}
                  - {prefixes: [10.2.0.0/16, "fd00::a02:0/112"], port: north}
                  - {prefixes: [0.0.0.0/0, "::/0"], port: servers}
        - name: balancer
          functions:
            - load_balancer:
                timeouts: {udp_s: 600}
                services:
                  - &service
                    protocol: tcp
                    address: 198.18.0.1
                    port: 443
                    backends: [{address: 10.9.0.1}, {address: 10.9.0.2}, {address: 10.9.0.3}]
                  - {<<: *service, protocol: udp}
      links:
        - {from: east, to: filter.inside}
        - {from: filter.outside, to: core.east}
        - {from: west, to: core.west}
        - {from: north, to: core.north}
        - {from: core.servers, to: balancer.outside}
        - {from: balancer.inside, to: servers}
    paths:
      - {client: east, server: servers}
      - {client: west, server: servers}
      - {client: north, server: servers}
    traffic:
      packets_per_s: 5000
      persistent_flows: 3000
      new_flows_per_s: 200
      protocols: {tcp: 60, udp: 40}
      ipv6_share: 0.2
      server_count: 1
      translated: true
events:
  - {move: {of: retail/core}, repeat: 3}
  - {move: {of: retail/balancer}, repeat: 3}
  - {move: {of: retail/filter}, repeat: 2}

version: 1
description: >
  A firewall, a NAT and a load balancer in series, with the other functions beside them, over RTTs
  of 2 to 30 ms. 3 moves between two sites that are 20 ms apart lengthen and shorten the path.
topology:
  controllers: {machines: [near-host1, near-host2, far-host1]}
  sites:
    - {name: branch, machines: [{name: branch-edge, switches: [{name: gw1, gateway: true}]}]}
    - {name: cloud, machines: [{name: cloud-edge, switches: [{name: gw2, gateway: true}]}]}
    - {name: near, machines: [{name: near-host, count: 3, switches: [{name: near-s}]}]}
    - name: far
      machines: [{name: far-host, count: 3, clock_offset_s: 1000, switches: [{name: far-s}]}]
  links:
    - {sites: [branch, cloud], rtt_ms: 12}
    - {sites: [branch, near], rtt_ms: 2, bits_per_s: 10000000000}
    - {sites: [branch, far], rtt_ms: 22, bits_per_s: 10000000000}
    - {sites: [near, far], rtt_ms: 20, bits_per_s: 2000000000}
    - {sites: [cloud, near], rtt_ms: 10, bits_per_s: 10000000000}
    - {sites: [cloud, far], rtt_ms: 30, bits_per_s: 10000000000}
tenants:
  - slice:
      name: acme
      attachments: [{name: lan, gateway: gw1}, {name: wan, gateway: gw2}]
      vswitches:
        - name: filter
          site: near
          functions:
            - policer: {from_inside: {packets_per_s: 1000000}, per_subscriber: true}
            - meter: {idle_timeout_s: 3600}
            - firewall:
                rules: [{action: allow, from: inside}]
                timeouts: {udp_s: 3600, udp_stream_s: 3600}
        - name: nat
          site: near
          functions:
            - nat: {pool: [203.0.113.0/28], timeouts: {udp_s: 3600}}
        - name: balancer
          site: near
          functions:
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
      new_flows_per_s: 50
      protocols: {tcp: 60, udp: 40}
      server_count: 1
      translated: true
warmup_s: 1
events:
  - repeat: 3
    interval_s: 0
    when_protected: true
    cycle:
      - move: {of: acme/filter, to: {site: far}}
      - move: {of: acme/nat, to: {site: far}}
      - move: {of: acme/filter, to: {site: near}}

version: 1
description: >
  Drains two machines in turn under 30 uneven tenants, each with a firewall of 1,000 rules, a NAT and a
  load balancer in series. They open 100,000 flows/s and send 500,000 packets/s. Sized for 32 cores.
topology:
  sites:
    - name: core
      machines:
        - {name: host, count: 6, switches: [{name: s, count: 2}]}
        - {name: edge, count: 4, switches: [{name: gw, gateway: true}]}
tenants:
  - count: 30
    zipf_exponent: 0.8
    filler_rule_count: 999
    slice:
      name: tenant
      attachments: [{name: lan, gateway: "gw[12]"}, {name: wan, gateway: "gw[34]"}]
      limits: {flows: 4000000}
      vswitches:
        - name: filter
          functions:
            - firewall:
                rules: [{action: allow, from: inside}]
                timeouts: {tcp_closing_s: 2, tcp_reset_s: 2, udp_s: 10, udp_stream_s: 10}
        - name: nat
          functions:
            - nat: {pool: [203.0.113.0/24]}
        - name: balancer
          functions:
            - load_balancer:
                backend_port: outside
                services:
                  - &service
                    protocol: tcp
                    address: 198.18.0.1
                    port: 443
                    backends: [{address: 10.9.0.1}, {address: 10.9.0.2}, {address: 10.9.0.3}]
                  - {<<: *service, protocol: udp}
    traffic:
      packets_per_s: 500000
      persistent_flows: 200000
      new_flows_per_s: 100000
      keepalive_s: 5
      protocols: {tcp: 60, udp: 40}
      server_count: 1
      translated: true
warmup_s: 3
events:
  - {name: drain1, operation: {drain: {of: {machine: host1}}}}
  - {name: uncordon1, after: drain1, delay_s: 1, operation: {uncordon: {machine: host1}}}
  - {after: uncordon1, operation: {drain: {of: {machine: host2}}}}

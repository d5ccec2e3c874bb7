version: 1
description: >
  Drains two machines in turn under 8 equal tenants, each with a firewall and a meter of 750,000 flows,
  a third of them IPv6. They send 600,000 packets/s, mostly of full size. Sized for 32 cores.
topology:
  sites:
    - name: core
      machines:
        - {name: host, count: 5, switches: [{name: s, count: 2}]}
        - {name: edge, count: 4, switches: [{name: gw, gateway: true}]}
tenants:
  - count: 8
    slice:
      name: tenant
      attachments: [{name: lan, gateway: "gw[12]"}, {name: wan, gateway: "gw[34]"}]
      limits: {flows: 4000000}
      vswitches:
        - name: edge
          functions:
            - firewall:
                rules: [{action: allow, from: inside}]
                timeouts: {udp_s: 3600, udp_stream_s: 3600, icmp_s: 3600}
            - meter: {idle_timeout_s: 3600}
    traffic:
      packets_per_s: 75000
      persistent_flows: 750000
      sizes: [{bytes: 1518, weight: 2}, {bytes: 96}]
      ipv6_share: 0.33
      zipf_exponent: 0.8
warmup_s: 3
events:
  - {name: drain1, operation: {drain: {of: {machine: host1}}}}
  - {name: uncordon1, after: drain1, delay_s: 1, operation: {uncordon: {machine: host1}}}
  - {after: uncordon1, operation: {drain: {of: {machine: host2}}}}

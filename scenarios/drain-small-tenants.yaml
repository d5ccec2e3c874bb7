version: 1
description: >
  Drains two machines in turn under 600 small tenants, each with a policer and a firewall. They send
  300,000 packets/s of 64 bytes, and twice that in bursts. Sized for 32 cores.
topology:
  sites:
    - name: core
      machines:
        - {name: host, count: 5, switches: [{name: s, count: 2}]}
        - {name: edge, count: 6, switches: [{name: gw, gateway: true}]}
tenants:
  - count: 600
    zipf_exponent: 0.6
    slice:
      name: tenant
      attachments: [{name: lan, gateway: "gw[123]"}, {name: wan, gateway: "gw[456]"}]
      vswitches:
        - name: edge
          functions:
            - policer: {from_inside: {packets_per_s: 1000000}, per_subscriber: true}
            - firewall:
                rules: [{action: allow, from: inside}]
                timeouts: {udp_s: 3600, udp_stream_s: 3600, icmp_s: 3600}
    traffic:
      packets_per_s: 300000
      persistent_flows: 600000
      sizes: [{bytes: 64}]
      bursts: {period_s: 0.5, duration_s: 0.05, factor: 2}
warmup_s: 3
events:
  - {name: drain1, operation: {drain: {of: {machine: host1}}}}
  - {name: uncordon1, after: drain1, delay_s: 1, operation: {uncordon: {machine: host1}}}
  - {after: uncordon1, operation: {drain: {of: {machine: host2}}}}

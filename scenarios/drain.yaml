version: 1
description: >
  Drains a machine with 8 switches, 100 primaries, 2 million flows and other tenants' backups under
  110,000 packets/s, and kills it the moment it is reported safe to stop. Sized for 32 cores.
topology:
  sites:
    - name: core
      machines:
        - {name: drained, switches: [{name: d, count: 8}]}
        - {name: host, count: 4, switches: [{name: s, count: 2}]}
        - {name: edge, count: 2, switches: [{name: gw, gateway: true}]}
tenants:
  - count: 100
    zipf_exponent: 0.7
    slice:
      name: tenant
      attachments: &attachments [{name: lan, gateway: gw1}, {name: wan, gateway: gw2}]
      vswitches:
        - name: edge
          initial_switch: d*
          functions: &firewall
            - firewall:
                rules: [{action: allow, from: inside}]
                timeouts: {udp_s: 3600, udp_stream_s: 3600, icmp_s: 3600}
    traffic: {packets_per_s: 100000, persistent_flows: 2000000, zipf_exponent: 1}
  - count: 20
    slice:
      name: neighbor
      attachments: *attachments
      vswitches: [{name: edge, initial_switch: s*, initial_backups: [d1], functions: *firewall}]
    traffic: {packets_per_s: 500, persistent_flows: 5000}
warmup_s: 3
events:
  - {name: drain, operation: {drain: {of: {machine: drained}}}}
  - {after: drain, kill: {target: {name: d1}, scope: machine}}

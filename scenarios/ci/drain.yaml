version: 1
description: A small drain.yaml, after a cordon, an uncordon, a dry run and a cancelled drain.
topology:
  sites:
    - name: core
      machines:
        - {name: drained, switches: [{name: d, count: 2}]}
        - {name: host, count: 3, switches: [{name: s}]}
        - {name: edge, switches: [{name: gw, gateway: true}]}
tenants:
  - count: 10
    slice:
      name: tenant
      attachments: [{name: lan, gateway: gw}, {name: wan, gateway: gw}]
      vswitches:
        - name: edge
          initial_switch: d*
          functions:
            - firewall:
                rules: [{action: allow, from: inside}]
                timeouts: {udp_s: 600, udp_stream_s: 600, icmp_s: 600}
    traffic: {packets_per_s: 300, persistent_flows: 5000}
events:
  - {name: cordon, operation: {cordon: {site: core}}}
  - {name: uncordon, after: cordon, operation: {uncordon: {site: core}}}
  - {name: plan, after: uncordon, operation: {dry_run: true, drain: {of: {machine: drained}}}}
  - {name: slow, after: plan, operation: {copy_bytes_per_s: 1000, drain: {of: {name: d1}}}}
  - {after: slow, phase: copying, cancel: {}}
  - {name: drain, after: slow, operation: {drain: {of: {machine: drained}}}, controller: c2}
  - {after: drain, kill: {target: {name: d1}, scope: machine}}
  # The drain copied state only to backups, so each of them serves as the primary once.
  - after: drain
    repeat: 3
    cycle:
      - move: {of: tenant1, to: {name: s1}}
      - move: {of: tenant1, to: {name: s2}}
      - move: {of: tenant1, to: {name: s3}}

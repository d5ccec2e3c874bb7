version: 1
description: deposed-primary.yaml with one tenant, at a tenth of the rate.
topology:
  switch_rtt_ms: 2
  sites:
    - name: core
      machines:
        - {name: host, count: 4, switches: [{name: s}]}
        - {name: edge, count: 2, switches: [{name: gw, gateway: true}]}
tenants:
  - slice:
      name: acme
      attachments: [{name: lan, gateway: gw1}, {name: wan, gateway: gw2}]
      vswitches:
        - name: edge
          initial_switch: s1
          initial_backups: [s2, s3]
          functions:
            - meter: {idle_timeout_s: 600}
    traffic: {packets_per_s: 5000, persistent_flows: 1000}
events:
  - {at_s: 0.5, partition: {target: {name: s1}, peers: {name: c*}, duration_s: 2}}
  - {at_s: 0.5, partition: {target: {name: s1}, peers: {name: gw1}, duration_s: 2}}

version: 1
description: lossy-primary.yaml for 3 s, at a tenth of the rate.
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
            - firewall: {rules: [{action: allow, from: inside}], timeouts: {udp_s: 600, icmp_s: 600}}
    traffic: {packets_per_s: 2000, persistent_flows: 500}
events:
  - at_s: 0.5
    impair: {target: {name: s1}, duration_s: 3, channels: [tunnel], impairment: {loss: 0.8}}

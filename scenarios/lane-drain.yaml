version: 1
description: >
  The load of peak-drain.yaml on all-active attachments, while every gateway is drained and restarted
  in turn. Sized for 32 cores.
topology:
  sites:
    - name: core
      machines:
        - {name: host, count: 6, switches: [{name: s, count: 2}]}
        - {name: edge, count: 6, switches: [{name: gw, gateway: true}]}
tenants:
  - count: 120
    zipf_exponent: 1
    slice:
      name: tenant
      attachments: [{name: lan, gateways: ["gw[123]"], all_active: true}, {name: wan, gateways: ["gw[456]"], all_active: true}]
      vswitches:
        - name: filter
          functions:
            - firewall:
                rules: [{action: allow, from: inside}]
                timeouts: {udp_s: 3600, udp_stream_s: 3600, icmp_s: 3600}
        - name: nat
          functions:
            - nat: {pool: [203.0.113.0/24], timeouts: {udp_s: 3600, icmp_s: 3600}}
      limits: {flows: 4000000}
    traffic:
      packets_per_s: 1000000
      persistent_flows: 2000000
      new_flows_per_s: 20000
      zipf_exponent: 1
      translated: true
warmup_s: 5
timeout_s: 300
events:
  - {name: drain1, operation: {drain: {of: {machine: edge1}}}}
  - {name: restart1, after: drain1, restart: {target: {name: gw1}, duration_s: 1, expect_no_loss: true}}
  - {name: uncordon1, after: restart1, when_protected: true, operation: {uncordon: {machine: edge1}}}
  - {name: drain2, after: uncordon1, operation: {drain: {of: {machine: edge2}}}}
  - {name: restart2, after: drain2, restart: {target: {name: gw2}, duration_s: 1, expect_no_loss: true}}
  - {name: uncordon2, after: restart2, when_protected: true, operation: {uncordon: {machine: edge2}}}
  - {name: drain3, after: uncordon2, operation: {drain: {of: {machine: edge3}}}}
  - {name: restart3, after: drain3, restart: {target: {name: gw3}, duration_s: 1, expect_no_loss: true}}
  - {name: uncordon3, after: restart3, when_protected: true, operation: {uncordon: {machine: edge3}}}
  - {name: drain4, after: uncordon3, operation: {drain: {of: {machine: edge4}}}}
  - {name: restart4, after: drain4, restart: {target: {name: gw4}, duration_s: 1, expect_no_loss: true}}
  - {name: uncordon4, after: restart4, when_protected: true, operation: {uncordon: {machine: edge4}}}
  - {name: drain5, after: uncordon4, operation: {drain: {of: {machine: edge5}}}}
  - {name: restart5, after: drain5, restart: {target: {name: gw5}, duration_s: 1, expect_no_loss: true}}
  - {name: uncordon5, after: restart5, when_protected: true, operation: {uncordon: {machine: edge5}}}
  - {name: drain6, after: uncordon5, operation: {drain: {of: {machine: edge6}}}}
  - {name: restart6, after: drain6, restart: {target: {name: gw6}, duration_s: 1, expect_no_loss: true}}
  - {name: uncordon6, after: restart6, when_protected: true, operation: {uncordon: {machine: edge6}}}

version: 1
description: >
  Eight tenants, with six firewalls each, load one switch to 90% of its CPU or more. A rebalance
  relieves it, and continuous rebalancing then takes over. The rate that this needs depends on the CPU.
topology:
  sites:
    - name: core
      machines:
        - {name: host, count: 5, switches: [{name: s}]}
        - {name: edge, count: 4, switches: [{name: gw, gateway: true}]}
tenants:
  - count: 8
    zipf_exponent: 0.5
    slice:
      name: tenant
      attachments: [{name: lan, gateway: "gw[12]"}, {name: wan, gateway: "gw[34]"}]
      vswitches:
        - name: edge
          initial_switch: s1
          functions:
            - firewall: &firewall
                rules: [{action: allow, from: inside}]
                timeouts: {udp_s: 3600, udp_stream_s: 3600, icmp_s: 3600}
            - {name: stage2, firewall: *firewall}
            - {name: stage3, firewall: *firewall}
            - {name: stage4, firewall: *firewall}
            - {name: stage5, firewall: *firewall}
            - {name: stage6, firewall: *firewall}
    traffic: {packets_per_s: 680000, persistent_flows: 800000, zipf_exponent: 1}
warmup_s: 8
duration_s: 20
events:
  - {name: rebalance, operation: {rebalance: {}}}
  - {after: rebalance, operation: {configure: {rebalance_interval_s: 4}}}

version: 1
description: hot-firewall.yaml at a hundredth of its load, with a meter.
topology:
  sites:
    - name: core
      machines:
        - {name: host, count: 4, switches: [{name: s}]}
        - {name: edge, count: 2, switches: [{name: gw, gateway: true}]}
tenants:
  - slice:
      name: hot
      attachments: &attachments [{name: lan, gateway: gw1}, {name: wan, gateway: gw2}]
      vswitches:
        - name: edge
          initial_switch: s1
          initial_backups: [s2, s3]
          functions: &functions
            - firewall:
                rules: [{action: allow, from: inside}]
                timeouts: {tcp_closing_s: 5, udp_s: 600, udp_stream_s: 600, icmp_s: 600}
            - meter: {idle_timeout_s: 600}
    traffic:
      packets_per_s: 12000
      persistent_flows: 25000
      idle_flows: 5000
      new_flows_per_s: 1500
      short_flow_lifetime_s: 10
      reset_share: 0.1
      ipv6_share: 0.2
      zipf_exponent: 1
      unsolicited_per_s: 50
      malformed_per_s: 50
  - count: 2
    slice:
      name: bystander
      attachments: *attachments
      vswitches: [{name: edge, initial_switch: "s[14]", functions: *functions}]
    traffic: {packets_per_s: 500, persistent_flows: 500}
events:
  - {move: {of: hot/edge, resend_count: 1}, repeat: 6, interval_s: 0.3}

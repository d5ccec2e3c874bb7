version: 1
description: Silent losses of the primary's machine and of a backup's.
topology:
  switch_rtt_ms: 2
  sites:
    - name: core
      machines:
        - {name: host, count: 5, switches: [{name: s}]}
        - {name: edge, count: 2, switches: [{name: gw, gateway: true}]}
tenants:
  - slice:
      name: acme
      attachments: [{name: lan, gateway: gw1}, {name: wan, gateway: gw2}]
      vswitches:
        - name: edge
          functions:
            - meter: {idle_timeout_s: 3600}
            - firewall:
                rules: [{action: allow, from: inside}]
                timeouts: {udp_s: 3600, udp_stream_s: 3600, icmp_s: 3600}
    traffic: {packets_per_s: 2000, persistent_flows: 5000}
events:
  - repeat: 4
    when_protected: true
    cycle:
      - crash: &primary
          {target: {role: primary, of: acme/edge}, scope: machine, duration_s: 0.5, expect_traffic: true}
      - crash: {<<: *primary, target: {role: backup, of: acme/edge}}

version: 1
description: move-10k.yaml with 1000 flows.
topology:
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
          functions:
            - firewall:
                rules: [{action: allow, from: inside}]
                timeouts: {udp_s: 600, udp_stream_s: 600, icmp_s: 600}
    traffic: {packets_per_s: 5000, persistent_flows: 1000, zipf_exponent: 1}
events:
  - {move: {of: acme/edge}, repeat: 6}

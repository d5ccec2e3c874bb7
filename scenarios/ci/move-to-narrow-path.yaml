version: 1
description: The first move of move-to-narrow-path.yaml, with 36 Mbit/s and a link of 5 Mbit/s.
topology:
  sites:
    - name: home
      machines:
        - {name: host, count: 2, switches: [{name: s}]}
        - {name: edge, switches: [{name: gw, gateway: true}]}
    - name: narrow
      machines: [{name: narrow-host, count: 2, switches: [{name: narrow-s}]}]
  links:
    - {sites: [home, narrow], rtt_ms: 10, bits_per_s: 5000000}
tenants:
  - slice:
      name: acme
      backups: 1
      attachments: [{name: lan, gateway: gw}, {name: wan, gateway: gw}]
      vswitches:
        - name: edge
          site: home
          functions:
            - firewall: {rules: [{action: allow, from: inside}], timeouts: {udp_s: 600, icmp_s: 600}}
    traffic: {packets_per_s: 500, sizes: [{bytes: 9000}], persistent_flows: 100}
warmup_s: 2
timeout_s: 60
events:
  - move: {of: acme, to: {site: narrow}}

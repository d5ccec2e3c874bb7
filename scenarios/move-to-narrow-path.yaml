version: 1
description: >
  A firewall with about 100 Mbit/s in each direction is asked to move behind a link of 30 Mbit/s, and
  then behind one of 300 Mbit/s. The first move must abort with no effect on traffic, and the second
  must commit.
topology:
  sites:
    - name: home
      machines:
        - {name: host, count: 3, switches: [{name: s}]}
        - {name: edge, count: 2, switches: [{name: gw, gateway: true}]}
    - name: narrow
      machines: [{name: narrow-host, count: 3, switches: [{name: narrow-s}]}]
    - name: wide
      machines: [{name: wide-host, count: 3, switches: [{name: wide-s}]}]
  links:
    - {sites: [home, narrow], rtt_ms: 10, bits_per_s: 30000000}
    - {sites: [home, wide], rtt_ms: 10, bits_per_s: 300000000}
tenants:
  - slice:
      name: acme
      limits: {bits_per_s: 300000000}
      attachments: [{name: lan, gateway: gw1}, {name: wan, gateway: gw2}]
      vswitches:
        - name: edge
          site: home
          functions:
            - firewall:
                rules: [{action: allow, from: inside}]
                timeouts: {udp_s: 3600, udp_stream_s: 3600, icmp_s: 3600}
    traffic: {packets_per_s: 16000, sizes: [{bytes: 1518}], persistent_flows: 2000}
warmup_s: 2
events:
  - {name: narrow, move: {of: acme/edge, to: {site: narrow}}}
  - {after: narrow, delay_s: 3, move: {of: acme/edge, to: {site: wide}}}

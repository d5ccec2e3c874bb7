version: 1
description: >
  Every kind of operation on tenants with identical addresses: moves of adjacent vswitches at once, a
  cancellation, an update, and the deletion and creation of a slice.
topology:
  sites:
    - name: core
      machines:
        - {name: host, count: 5, switches: [{name: s}]}
        - {name: edge, count: 2, switches: [{name: gw, gateway: true}]}
tenants:
  - slice:
      name: chain
      attachments: &attachments [{name: lan, gateway: gw1}, {name: wan, gateway: gw2}]
      vswitches:
        - &filter
          name: filter
          functions:
            - firewall:
                rules: [{action: allow, from: inside}]
                timeouts: {udp_s: 600, udp_stream_s: 600, icmp_s: 600}
        - &count
          name: count
          functions: [{meter: {idle_timeout_s: 600}}]
    traffic: &traffic {packets_per_s: 2000, persistent_flows: 5000}
  - slice: {name: guest, attachments: *attachments, vswitches: [*filter, *count]}
    traffic: *traffic
events:
  - {name: slow, move: {of: chain/count, copy_bytes_per_s: 1000}}
  - {after: slow, phase: copying, cancel: {}, controller: c3}
  - {name: filter-moves, after: slow, move: {of: chain/filter}, repeat: 4, controller: c1}
  - {after: slow, move: {of: chain/count}, repeat: 4, controller: c2}
  - {name: deletion, at_s: 0.5, delete: {slice: guest}}
  - {name: creation, after: deletion, create: {slice: guest}}
  - after: creation
    update:
      name: guest
      attachments: *attachments
      vswitches:
        - name: filter
          functions:
            - firewall:
                rules: [{action: drop, destination_ports: ["23"]}, {action: allow, from: inside}]
                timeouts: {udp_s: 600, udp_stream_s: 600, icmp_s: 600}
        - *count

version: 1
description: controller-partition.yaml with 6 s without controllers.
topology:
  sites:
    - name: core
      machines:
        - {name: host, count: 3, switches: [{name: s}]}
        - {name: edge, count: 2, switches: [{name: gw, gateway: true}]}
    - name: hub
      machines:
        - {name: hub-host, count: 3, switches: [{name: hub-s}]}
  links: [{sites: [core, hub], rtt_ms: 30}]
  controllers: {machines: [hub-host1, hub-host2, hub-host3]}
tenants:
  - slice:
      name: acme
      attachments: [{name: lan, gateway: gw1}, {name: wan, gateway: gw2}]
      vswitches:
        - name: edge
          initial_switch: s1
          initial_backups: [s2, s3]
          functions:
            - firewall: {rules: [{action: allow, from: inside}], timeouts: {udp_s: 600, icmp_s: 600}}
    traffic: {packets_per_s: 500, persistent_flows: 100}
events:
  - partition: {target: {name: s1}, channels: [control], duration_s: 6}
  - partition: {target: {name: "s[23]", count: 2}, channels: [control], duration_s: 6.5}

version: 1
description: A short nearest-backups.yaml. No backup may be in the site that is 40 ms away.
topology:
  sites:
    - name: abroad
      machines:
        - {name: abroad-host, count: 2, switches: [{name: abroad-s}]}
    - name: branch
      machines:
        - {name: branch-host, count: 1, switches: [{name: branch-s}]}
    - name: metro
      machines:
        - {name: metro-host, count: 2, switches: [{name: metro-s}]}
        - {name: edge, count: 2, switches: [{name: gw, gateway: true}]}
  links: [{sites: [abroad, "*"], rtt_ms: 40}, {sites: [branch, metro], rtt_ms: 3}]
tenants:
  - slice:
      name: acme
      attachments: [{name: lan, gateway: gw1}, {name: wan, gateway: gw2}]
      vswitches:
        - name: edge
          site: branch
          functions:
            - firewall: {rules: [{action: allow, from: inside}], timeouts: {udp_s: 600, icmp_s: 600}}
    traffic: {packets_per_s: 500, persistent_flows: 100}
events:
  - {at_s: 3, partition: {target: {site: abroad}, scope: site, duration_s: 0.5}}

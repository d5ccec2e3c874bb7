version: 1
description: The steps of a rollout, under load. Every process restarts.
topology:
  sites:
    - name: core
      machines:
        - {name: host, count: 4, switches: [{name: s, count: 2}]}
        - {name: edge, count: 2, switches: [{name: gw, gateway: true}]}
tenants:
  - count: 4
    slice:
      name: tenant
      attachments: [{name: lan, site: core}, {name: wan, site: core}]
      vswitches:
        - name: filter
          functions:
            - firewall:
                rules: [{action: allow, from: inside}]
                timeouts: {udp_s: 600, udp_stream_s: 600, icmp_s: 600}
        - {name: billing, functions: [{meter: {idle_timeout_s: 600}}]}
    traffic: {packets_per_s: 1000, persistent_flows: 2000, new_flows_per_s: 20}
events:
  - {name: c1, when_protected: true, restart: {target: {name: c1}}}
  - {name: c2, after: c1, when_protected: true, restart: {target: {name: c2}}}
  - {name: c3, after: c2, when_protected: true, restart: {target: {name: c3}}}
  - {name: drain1, after: c3, when_protected: true, operation: {drain: {of: {machine: host1}}}}
  - {name: restart1, after: drain1, when_protected: true, restart: {target: {name: s2}, scope: machine}}
  - {name: uncordon1, after: restart1, when_protected: true, operation: {uncordon: {machine: host1}}}
  - {name: drain2, after: uncordon1, when_protected: true, operation: {drain: {of: {machine: host2}}}}
  - {name: restart2, after: drain2, when_protected: true, restart: {target: {name: s4}, scope: machine}}
  - {name: uncordon2, after: restart2, when_protected: true, operation: {uncordon: {machine: host2}}}
  - {name: drain3, after: uncordon2, when_protected: true, operation: {drain: {of: {machine: host3}}}}
  - {name: restart3, after: drain3, when_protected: true, restart: {target: {name: s6}, scope: machine}}
  - {name: uncordon3, after: restart3, when_protected: true, operation: {uncordon: {machine: host3}}}
  - {name: drain4, after: uncordon3, when_protected: true, operation: {drain: {of: {machine: host4}}}}
  - {name: restart4, after: drain4, when_protected: true, restart: {target: {name: s8}, scope: machine}}
  - {name: uncordon4, after: restart4, when_protected: true, operation: {uncordon: {machine: host4}}}
  - {name: drain5, after: uncordon4, when_protected: true, operation: {drain: {of: {machine: edge1}}}}
  - {name: restart5, after: drain5, when_protected: true, restart: {target: {name: gw1}, scope: machine}}
  - {name: uncordon5, after: restart5, when_protected: true, operation: {uncordon: {machine: edge1}}}
  - {name: drain6, after: uncordon5, when_protected: true, operation: {drain: {of: {machine: edge2}}}}
  - {name: restart6, after: drain6, when_protected: true, restart: {target: {name: gw2}, scope: machine}}
  - {name: uncordon6, after: restart6, when_protected: true, operation: {uncordon: {machine: edge2}}}

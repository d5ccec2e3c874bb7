version: 1
description: program-isolation.yaml at a fortieth of its load, with two other tenants.
topology:
  sites:
    - name: core
      machines:
        - {name: host, count: 3, switches: [{name: s}]}
        - {name: edge, count: 4, switches: [{name: gw, gateway: true}]}
tenants:
  # Each unsolicited packet starts an endless loop.
  - slice:
      name: looper
      limits: {packets_per_s: 1000000, program_cpu: 0.2}
      attachments: &attachments [{name: lan, gateway: gw1}, {name: wan, gateway: gw2}]
      vswitches:
        - name: edge
          initial_switch: s1
          functions:
            - program: {file: ../programs/flow_meter.c, constants: [{name: misbehavior, value: 1}]}
    traffic: {packets_per_s: 125, unsolicited_per_s: 5000, persistent_flows: 500}
  # Each unsolicited packet causes a read beyond its end.
  - slice:
      name: trapper
      limits: {packets_per_s: 1000000, program_cpu: 0.2}
      attachments: *attachments
      vswitches:
        - name: edge
          initial_switch: s1
          functions:
            - program: {file: ../programs/flow_meter.c, constants: [{name: misbehavior, value: 2}]}
    traffic: {packets_per_s: 125, unsolicited_per_s: 5000, persistent_flows: 500}
  # Each packet writes over 800 bytes of entries.
  - slice:
      name: writer
      limits: {packets_per_s: 1000000, program_cpu: 0.2}
      attachments: *attachments
      vswitches:
        - name: edge
          initial_switch: s1
          functions:
            - program: {file: ../programs/flow_meter.c, constants: [{name: misbehavior, value: 3}]}
    traffic: {packets_per_s: 1000, persistent_flows: 500}
  - count: 2
    slice:
      name: bystander
      attachments: [{name: lan, gateway: gw3}, {name: wan, gateway: gw4}]
      vswitches:
        - name: edge
          initial_switch: s1
          functions: [{firewall: {rules: [{action: allow, from: inside}]}}, {meter: {}}]
    traffic: {packets_per_s: 500, persistent_flows: 500}
duration_s: 2

version: 1
description: >
  Three tenants whose programs loop, trap or write their whole budget share one packet thread with ten
  others. Sized for 32 cores.
topology:
  controllers: {cpus: 28-31}
  traffic_cpus: 24-27
  sites:
    - name: core
      machines:
        - {name: host, count: 3, switches: [{name: s, cpus: 0-8, cpus_per_switch: 3}]}
        - {name: edge, count: 4, switches: [{name: gw, gateway: true, cpus: 12-23, cpus_per_switch: 3}]}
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
            - program: {file: programs/flow_meter.c, constants: [{name: misbehavior, value: 1}]}
    traffic: {packets_per_s: 5000, unsolicited_per_s: 200000, persistent_flows: 5000}
  # Each unsolicited packet causes a read beyond its end.
  - slice:
      name: trapper
      limits: {packets_per_s: 1000000, program_cpu: 0.2}
      attachments: *attachments
      vswitches:
        - name: edge
          initial_switch: s1
          functions:
            - program: {file: programs/flow_meter.c, constants: [{name: misbehavior, value: 2}]}
    traffic: {packets_per_s: 5000, unsolicited_per_s: 200000, persistent_flows: 5000}
  # Each packet writes over 800 bytes of entries.
  - slice:
      name: writer
      limits: {packets_per_s: 1000000, program_cpu: 0.2}
      attachments: *attachments
      vswitches:
        - name: edge
          initial_switch: s1
          functions:
            - program: {file: programs/flow_meter.c, constants: [{name: misbehavior, value: 3}]}
    traffic: {packets_per_s: 40000, persistent_flows: 5000}
  - count: 10
    slice:
      name: bystander
      attachments: [{name: lan, gateway: gw3}, {name: wan, gateway: gw4}]
      vswitches:
        - name: edge
          initial_switch: s1
          functions: [{firewall: {rules: [{action: allow, from: inside}]}}, {meter: {}}]
    traffic: {packets_per_s: 10000, persistent_flows: 5000}
duration_s: 10

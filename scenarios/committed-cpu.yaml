version: 1
description: >
  The site of site-sockets.yaml. Ten tenants send the 20,000 packets/s that they have committed, and
  110 others offer 2.8 million packets/s for 6 s, which is more than the site carries. A machine is
  drained meanwhile. Targets: the ten lose nothing, their one_way_p99_us <= 5,000, and there is no
  election. Sized for 32 cores.
topology:
  controllers: {cpus: 28-31}
  traffic_cpus: 12-27
  sites:
    - name: core
      machines:
        - {name: host, count: 4, switches: [{name: s, cpus: 0-7}]}
        - {name: edge, count: 2, switches: [{name: gw, count: 2, gateway: true, cpus: 0-7}]}
tenants:
  - count: 10
    slice:
      name: contracted
      attachments:
        - {name: lan, gateway: "gw[12]", contract: {committed_packets_per_s: 20000}}
        - {name: wan, gateway: "gw[34]"}
      vswitches: &vswitches
        - name: filter
          functions:
            - firewall:
                rules: [{action: allow, from: inside}]
                timeouts: {udp_s: 3600, udp_stream_s: 3600, icmp_s: 3600}
        - name: nat
          functions:
            - nat: {pool: [203.0.113.0/24], timeouts: {udp_s: 3600, icmp_s: 3600}}
    traffic: {packets_per_s: 20000, persistent_flows: 10000, new_flows_per_s: 100, translated: true}
  - count: 110
    zipf_exponent: 1
    slice:
      name: tenant
      attachments: [{name: lan, gateway: "gw[12]"}, {name: wan, gateway: "gw[34]"}]
      vswitches: *vswitches
      limits: {flows: 4000000, packets_per_s: 2000000, bits_per_s: 8000000000}
    traffic:
      packets_per_s: 350000
      rate_changes: [{at_s: 3, factor: 8}, {at_s: 9, factor: 1}]
      persistent_flows: 900000
      new_flows_per_s: 1200
      zipf_exponent: 1
      setup_packets_per_s: 400000
      translated: true
warmup_s: 3
duration_s: 10
timeout_s: 120
events:
  - {at_s: 2, operation: {drain: {of: {machine: host1}, allow_overload: true}}}

version: 1
description: site-sockets.yaml with rings in shared memory instead of sockets. Sized for 32 cores.
topology:
  controllers: {cpus: 28-31}
  traffic_cpus: 12-27
  sites:
    - name: core
      machines:
        - {name: host, count: 4, switches: [{name: s, cpus: 0-7}]}
        - {name: edge, count: 2, switches: [{name: gw, count: 2, gateway: true, cpus: 0-7}]}
tenants:
  - count: 120
    zipf_exponent: 1
    slice:
      name: tenant
      attachments:
        - {name: lan, gateway: "gw[12]", stream: {memif: true}}
        - {name: wan, gateway: "gw[34]", stream: {memif: true}}
      vswitches:
        - name: filter
          functions:
            - firewall:
                rules: [{action: allow, from: inside}]
                timeouts: {udp_s: 3600, udp_stream_s: 3600, icmp_s: 3600}
        - name: nat
          functions:
            - nat: {pool: [203.0.113.0/24], timeouts: {udp_s: 3600, icmp_s: 3600}}
      limits: {flows: 4000000, packets_per_s: 2000000, bits_per_s: 8000000000}
    traffic: {packets_per_s: 1000000, persistent_flows: 1000000, new_flows_per_s: 10000, zipf_exponent: 1, setup_packets_per_s: 200000, translated: true}
warmup_s: 3
duration_s: 10
search: {rate: packets_per_s, minimum: 200000, maximum: 5000000, trials: 7, max_p99_ms: 10}

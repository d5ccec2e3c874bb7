# Limits the queries that each client on the outside sends to DNS servers on the inside.
# `zinnia program entries dns` shows the count of every client.
version: 1
name: dns
limits:
  # Only an operator may grant this.
  program_cpu: 0.25
attachments:
  - {name: lan, gateway: gw1, stream: {listen: "unix:./dns-lan.sock"}}
  - {name: wan, gateway: gw2, stream: {listen: "unix:./dns-wan.sock"}}
vswitches:
  - name: edge
    sharding: {min_shards: 1, max_shards: 4}
    functions:
      - program:
          file: dns_rate_limit.c
          shard_key: outside_address
          constants: [{name: queries_per_s, value: 100}]
          tables: [{name: sources, idle_timeout_s: 60}]
links:
  - {from: lan, to: edge.inside}
  - {from: edge.outside, to: wan}

# A firewall and a meter on two to eight cores. Each shard has its own primary and backups.
version: 1
name: large
limits: {packets_per_s: 8000000, flows: 4000000}
attachments:
  - {name: lan, gateway: gw1, stream: {listen: "unix:./large-lan.sock"}}
  - {name: wan, gateway: gw2, stream: {listen: "unix:./large-wan.sock"}}
vswitches:
  - name: edge
    sharding: {min_shards: 2, max_shards: 8}
    functions:
      - firewall:
          rules:
            - {action: allow, from: inside}
      - meter: {}
links:
  - {from: lan, to: edge.inside}
  - {from: edge.outside, to: wan}

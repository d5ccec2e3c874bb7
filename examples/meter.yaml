# A firewall and a meter in series. Each is its own vswitch, so each can move by itself.
# `zinnia flows billing/usage` shows the exact packet and byte count of every flow.
version: 1
name: billing
description: Per-flow accounting behind a firewall
limits:
  packets_per_s: 100_000
  flows: 200_000
attachments:
  - {name: customers, gateway: gw1, stream: {listen: "unix:./billing-customers.sock"}}
  - {name: uplink, gateway: gw2, stream: {listen: "unix:./billing-uplink.sock"}}
vswitches:
  - name: usage
    functions:
      - meter:
          idle_timeout_s: 300
  - name: edge
    functions:
      - firewall:
          rules:
            - {action: allow, from: inside}
links:
  - {from: customers, to: usage.inside}
  - {from: usage.outside, to: edge.inside}
  - {from: edge.outside, to: uplink}

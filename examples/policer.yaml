# Gives each subscriber 20 Mbit/s upstream and 100 Mbit/s downstream.
version: 1
name: access
attachments:
  - {name: subscribers, gateway: gw1, stream: {listen: "unix:./access-subscribers.sock"}}
  - {name: internet, gateway: gw2, stream: {listen: "unix:./access-internet.sock"}}
vswitches:
  - name: edge
    functions:
      - policer:
          per_subscriber: true
          from_inside: {bits_per_s: 20000000, packets_per_s: 20000}
          from_outside: {bits_per_s: 100000000, burst_bytes: 2000000}
links:
  - {from: subscribers, to: edge.inside}
  - {from: edge.outside, to: internet}

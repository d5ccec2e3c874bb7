# Ends the GTP-U tunnels of base stations on the inside. A change of `entries` keeps the counters,
# which `zinnia program entries upf` shows.
version: 1
name: upf
limits:
  # Only an operator may grant this.
  program_cpu: 0.25
attachments:
  - {name: lan, gateway: gw1, stream: {listen: "unix:./upf-lan.sock"}}
  - {name: wan, gateway: gw2, stream: {listen: "unix:./upf-wan.sock"}}
vswitches:
  - name: edge
    functions:
      - program:
          file: gtp_u.c
          constants: [{name: tunnel_address, value: 10.0.1.1}]
          tables:
            - name: sessions
              entries:
                - {key: 10.45.0.2, value: uplink_teid=1001 downlink_teid=2001 base_station=10.0.0.2}
                - {key: 10.45.0.3, value: uplink_teid=1002 downlink_teid=2002 base_station=10.0.0.2}
links:
  - {from: lan, to: edge.inside}
  - {from: edge.outside, to: wan}

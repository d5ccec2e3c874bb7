# A stateful firewall between two attachments. Hosts on `lan` may open any flow except SMTP. Hosts
# on `wan` may reply, and may open flows to the web servers.
version: 1
name: acme
description: Office firewall
limits:
  packets_per_s: 200_000
  flows: 500_000
attachments:
  - {name: lan, gateway: gw1, stream: {listen: "unix:./acme-lan.sock"}}
  - {name: wan, gateway: gw2, stream: {listen: "unix:./acme-wan.sock"}}
vswitches:
  - name: edge
    functions:
      - firewall:
          rules:
            - {name: no-smtp, action: drop, from: inside, protocol: tcp, destination_ports: 25}
            - {name: outbound, action: allow, from: inside}
            - name: web
              action: allow
              from: outside
              protocol: tcp
              destination: 10.0.1.0/24
              destination_ports: [80, 443]
          timeouts:
            udp_s: 60
links:
  - {from: lan, to: edge.inside}
  - {from: edge.outside, to: wan}

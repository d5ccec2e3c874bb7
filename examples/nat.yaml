# A carrier NAT with a quota per subscriber, one published web server and an untranslated network.
version: 1
name: isp
attachments:
  - {name: subscribers, gateway: gw1, stream: {listen: "unix:./isp-subscribers.sock"}}
  - {name: internet, gateway: gw2, stream: {listen: "unix:./isp-internet.sock"}}
vswitches:
  - name: edge
    functions:
      - nat:
          pool: [203.0.113.0/28, 198.51.100.7]
          ports_per_subscriber: 2048
          static_mappings:
            - {protocol: tcp, inside: "100.64.0.5:8080", outside: "203.0.113.1:80"}
          exemptions:
            - {destination: 172.16.0.0/12}
links:
  - {from: subscribers, to: edge.inside}
  - {from: edge.outside, to: internet}

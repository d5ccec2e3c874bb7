# A web service with three backends on `servers`, one of them draining, and a DNS service over IPv6.
version: 1
name: shop
attachments:
  - {name: servers, gateway: gw1, stream: {listen: "unix:./shop-servers.sock"}}
  - {name: clients, gateway: gw2, stream: {listen: "unix:./shop-clients.sock"}}
vswitches:
  - name: edge
    functions:
      - load_balancer:
          services:
            - name: web
              protocol: tcp
              address: 192.0.2.10
              port: 80
              health_check: {interval_s: 1}
              drain_timeout_s: 60
              backends:
                - {address: 10.0.0.11, port: 8080, weight: 2}
                - {address: 10.0.0.12, port: 8080}
                - {address: 10.0.0.13, port: 8080, drain: true}
            - name: dns
              protocol: udp
              address: "2001:db8::53"
              port: 53
              backends: [{address: "fd00::11"}, {address: "fd00::12"}]
links:
  - {from: servers, to: edge.inside}
  - {from: edge.outside, to: clients}

# Two branches reach each other and a load-balanced service in a data center. Each vswitch moves on
# its own. Give each attachment a gateway in its site.
#
#   east -- east-filter --+
#                         core -- balancer -- servers
#   west -- west-filter --+
version: 1
name: retail
attachments:
  - {name: east, gateway: gw1, stream: {listen: "unix:./retail-east.sock"}}
  - {name: west, gateway: gw2, stream: {listen: "unix:./retail-west.sock"}}
  - {name: servers, gateway: gw2, stream: {listen: "unix:./retail-servers.sock"}}
x-branch-functions: &branch-functions
  - firewall:
      rules:
        - {action: allow, from: inside}
        - {action: allow, from: outside, source: [10.1.0.0/16, 10.2.0.0/16]}
vswitches:
  - {name: east-filter, functions: *branch-functions}
  - {name: west-filter, functions: *branch-functions}
  - name: core
    functions:
      - router:
          ports:
            - {name: east, addresses: 10.1.0.254/16}
            - {name: west, addresses: 10.2.0.254/16}
            - {name: data-center, addresses: 10.9.0.254/16}
  - name: balancer
    functions:
      - load_balancer:
          services:
            - name: checkout
              protocol: tcp
              address: 10.9.1.1
              port: 443
              health_check: {}
              backends: [{address: 10.9.0.11}, {address: 10.9.0.12}]
links:
  - {from: east, to: east-filter.inside}
  - {from: east-filter.outside, to: core.east}
  - {from: west, to: west-filter.inside}
  - {from: west-filter.outside, to: core.west}
  - {from: core.data-center, to: balancer.outside}
  - {from: balancer.inside, to: servers}

# A router between two subnets and an uplink with a smaller MTU.
version: 1
name: campus
attachments:
  - {name: office, gateway: gw1, stream: {listen: "unix:./campus-office.sock"}}
  - {name: lab, gateway: gw1, stream: {listen: "unix:./campus-lab.sock"}}
  - {name: uplink, gateway: gw2, stream: {listen: "unix:./campus-uplink.sock"}}
vswitches:
  - name: core
    functions:
      - router:
          ports:
            - {name: office, addresses: [10.1.0.254/24, "fd00:1::254/64"]}
            - {name: lab, addresses: [10.2.0.254/24, "fd00:2::254/64"]}
            - {name: uplink, addresses: 192.0.2.2/30, mtu: 1400}
          routes:
            - {prefixes: [0.0.0.0/0, "::/0"], port: uplink}
            - {prefixes: [10.0.0.0/8, "fd00::/8"], unreachable: true}
links:
  - {from: office, to: core.office}
  - {from: lab, to: core.lab}
  - {from: core.uplink, to: uplink}

# A firewall between unmodified Linux hosts: one on a TAP device, the other behind VXLAN.
#
# On the machine of gw1, after `zinnia apply --wait`:
#   ip netns add client
#   ip link set acme0 netns client
#   ip -n client link set acme0 up
#   ip -n client address add 10.0.0.2/24 dev acme0
#   ip -n client route add default via 10.0.0.1
#
# On the server 172.16.0.2, if the machine of gw2 is 172.16.0.1:
#   ip link add vxlan0 up mtu 1450 type vxlan id 4200 remote 172.16.0.1 dstport 4789
#   ip address add 192.0.2.11/24 dev vxlan0
#   ip route add 10.0.0.0/24 via 192.0.2.1
#
# Then `ip netns exec client ping 192.0.2.11` works, also during `zinnia move linux-hosts --to s4`.
version: 1
name: linux-hosts
attachments:
  - name: lan
    gateway: gw1
    tap: {name: acme0}
    addresses: [10.0.0.1/24]
  - name: wan
    gateway: gw2
    vxlan: {vni: 4200, remote: 172.16.0.2}
    addresses: [192.0.2.1/24]
vswitches:
  - name: edge
    functions:
      - firewall:
          rules:
            - {action: allow, from: inside}
links:
  - {from: lan, to: edge.inside}
  - {from: edge.outside, to: wan}

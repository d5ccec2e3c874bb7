# Answers SYNs for port 80 of the servers on the inside with cookies, so a flood creates no state.
version: 1
name: web
limits:
  # Only an operator may grant this.
  program_cpu: 0.25
  # Completing a handshake takes up to four MACs and two new segments.
  program_instructions: 4096
attachments:
  - {name: lan, gateway: gw1, stream: {listen: "unix:./web-lan.sock"}}
  - {name: wan, gateway: gw2, stream: {listen: "unix:./web-wan.sock"}}
vswitches:
  - name: edge
    functions:
      - program:
          file: syn_proxy.c
          constants: [{name: port, value: 80}]
          tables: [{name: connections, idle_timeout_s: 600}]
links:
  - {from: lan, to: edge.inside}
  - {from: edge.outside, to: wan}

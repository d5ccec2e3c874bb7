# Restarting a gateway without loss

A gateway's restart lost 130 to 730 ms of traffic and deleted its TAP devices. A drain avoids that only for movable
attachments, so an upgrade needed a way to replace the program on the same machine.

| Option | Result |
|---|---|
| Save the state and `exec` | Not built. Packets wait for the whole start-up, 25 to 110 ms on the loaded machine, which outlasts a 50 ms lease. A program that cannot start ends the gateway. |
| systemd's descriptor store | Not built. The same pause and risk, and only under systemd. |
| Hand over to a new process | Not built. The pause is short, but the process ID changes, which every supervisor and container must be told. |
| **Hand over to a temporary child, `exec`, and take the gateway back** | Chosen. Two short pauses and one protocol. The ID stays, and the child proves that the program works. |

The successor keeps the incarnation, the views and the links' offsets, so neither the controller nor a vswitch takes
part. It must therefore continue each number that a peer remembers: nonces, because the keys of slice frames derive from
the incarnation; datagram numbers; and segment serials. It also needs the bytes above a gap, which their sender does not repeat.

Sessions are not inherited. The successor has a new key pair, drops the datagrams that wait under the old one, and
relies on retransmission. In virtual time, with a round trip of 60 us, that delays a packet by at most 0.5 ms.

## Measurements

All on 32 cores with a load average near 100, one run each. A handover's time includes several waits for a CPU.

| Run | Restarts | Lost packets | Handover: least, median, longest |
|---|---|---|---|
| `ci/gateway-drain.yaml`, with a signal to every gateway each 150 ms, during 33 attachment moves | 295 | 0 of 120,731 | 0.2, 3.8 and 28 ms |
| 100 attachments per gateway, 10,000 packets/s, a signal each 2 s | 36 | 0 of 207,795 | 0.2, 12 and 60 ms |
| curl, iperf3 and ping over TAP and VXLAN | 30 | 0 of 77,708 | not recorded |

## What failed

- The first version waited until the controller's update had caught up with an attachment's handoff. The temporary
  process has no controller, so a handoff to it stopped the gateway after 30 s. The handoff's port is now saved.
- At 100,000 packets/s the second run overloaded the machine. Handovers then copied ever longer queues and took up to 3.2 s,
  which deepened the overload: delays reached 32 s, and 651 packets had not arrived when the run ended. A restart now waits
  while the queues hold over 32 MiB. Sharing their pages instead of copying them would remove that limit.
- The first test with datagram loss still passed when the bytes above a gap were not saved. With 2% of loss instead of 5%, and
  70 ms between restarts instead of 17, it fails as it should.

## Under systemd

The packaged unit first ran under Debian's systemd 252, as process 1 of private namespaces, and lost nothing over TAP, VXLAN and
streams. But `ExecReload=kill` reported success before the restart had begun, so a script would have gone on to the next machine
after a failed upgrade. `Type=notify-reload` needs systemd 253. `zinnia-switch --restart PID` now waits for the outcome.

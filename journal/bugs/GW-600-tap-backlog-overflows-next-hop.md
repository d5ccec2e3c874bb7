# GW-600: a TAP attachment's backlog overflowed the next device's queue (partly fixed)

**Found by** a model tester of clients and connectors.

**Symptom.** A TAP device was bridged to a port of 100 Mbit/s with a queue of 1,000 packets, under 70 Mbit/s. After a gateway's stall, a failover or a distant move, that qdisc dropped 267 to 1,052 packets, which no counter of the slice showed.

**Cause.** The gateway wrote a link's backlog at memory speed, and a TAP device's send buffer is unlimited by default. GW-8 had added backpressure only for VXLAN.

**Fix.** `TapWriter` limits the send buffer to 256 KiB. A packet counts against it until the next device has sent it, so a write fails with `EAGAIN`, and the output waits in its link.
The unwritten rest of a batch survives a restart in place, and a link's drain waits for it. After 300 ms without progress the limit ends for 10 s, so that a stopped port does not block a bridge's others.
The limit needs feature level 4, because a restart in place into 0.3.0 would inherit it and drop what it refuses.

| Event | Lost before | After, one run each |
|---|---|---|
| A stall of 300 ms | 1,061 | 0 |
| A failover | not run with this setting | 0 |
| A move over 100 ms and back | not run with this setting | 0 |

These runs had `net.bridge.bridge-nf-call-iptables=0`.

**Open.** With that setting at 1, the same three cases still lost 417 to 1,129 packets, and a routed hop loses too. The inferred cause is that the kernel detaches such a packet from the device's socket before the qdisc, after which nothing tells the writer of its fate.

**Cost.** An overloaded port of a bridge now delays the attachment's packets for its other ports, where it used to drop only its own. A stopped port stalls them for up to 400 ms in every 10 s. The effect on throughput was not measured.

**Tests.** `TapBacklogTest.test_backlog_does_not_overflow_the_next_queue` (1,325 drops without the fix) and `test_stopped_port_does_not_block_the_attachment`. The expected failure is `test_known_bug_gw_600_a_routed_backlog_overflows_the_next_queue`.

**The drops are now exported.** The switch's `machine_qdisc` existed only on a gateway with a VXLAN port, and now also with a TAP device. It has every sender's drops, and none of another namespace.
It costs one dump on the probe thread for each load report. `test_the_switch_counts_the_drops_of_a_routed_backlog` times out without it.

## Why a routed hop has no fix

These are the ways in which the gateway could learn the next queue's state, or do without it:

| Way | Why it fails |
|---|---|
| The send buffer, or a transmit timestamp | Both need the packet's socket, from which the kernel detaches it before routing. |
| Reading the next qdisc by netlink | The manual advises moving the device to the tenant's namespace, which the gateway cannot enter without `CAP_SYS_ADMIN`. In its own, the next device depends on each packet's route, and waiting for any full qdisc lets one tenant stop all others. |
| Pacing by the frames' original spacing | At the original rate the backlog never drains, so each pause adds its delay for good. At k times that rate, it overflows the queue of any tenant that uses over 1/k of its link. |

A refusal fails too: routing is configured after the port has opened, outside the gateway's view, and loses nothing with a sufficient queue.

## Four designs that were built

All are in `TapWriter`, as [one prototype](../alternatives/routed-tap-backpressure.patch) in which `TAP_DESIGN` selects the design. None was kept.

- `route` looks up each IPv4 destination's device and its bridge ports. After every 64 packets it reads their root qdiscs, and the output waits while one holds 128 packets.
- `growth` needs no route. It reads all root qdiscs after every 64 packets, and waits for one that has grown to 128 packets.
- `hold` is `route`, but keeps up to 4 MiB of the waiting destinations' frames in the gateway, so that other destinations continue.
- `pace` writes at 1.25 times the rate of the last 100 ms, and at least 1,000 packets/s.

The load is that of the expected failure: 2,500 frames of 1,200 bytes, routed to 2 Mbit/s with a queue of 1,000. One more frame follows them, and its delay is measured from the start of the burst.
Each value is one run on an overloaded machine.

| | Unchanged | `route` | `growth` | `hold` | `pace` |
|---|---|---|---|---|---|
| The expected failure's assertion | fails | holds | holds | holds | fails |
| Drops of the qdisc | 1,490 | 0 | 0 | 0 | 1,312 |
| Delay of a frame for an idle device | 0.06 s | 11.4 s | 11.4 s | 0.02 s | 0.93 s |
| Delay of a frame for an idle `htb` class of the same device | 0.02 s | 11.4 s | 11.4 s | 11.4 s | 0.91 s |
| Drops with the TAP device in the tenant's namespace | 1,493 | 1,495 | 1,494 | 1,493 | 1,330 |
| Time for a first burst of 20,000 frames to an idle device | 0.29 s | 0.32 s | 0.29 s | 0.33 s | 1.88 s |

Three designs lose nothing in the test, but each makes unrelated traffic wait for the whole backlog, and none helps in the namespace that the manual advises.
`hold` is the closest. It would have to predict each frame's class, which means running the kernel's filters, marks and policy routes in the gateway.
A limit on the wait does not separate the cases: the test needs a wait of at least 7 s, and to the gateway it looks like a lasting overload.
The prototypes also read the qdiscs on the packet thread, where the rtnetlink lock can block all tenants. `br_netfilter` was not measured.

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
Only pacing could help there. It was not built: a gateway's egress has no arrival times, so it cannot tell a backlog from a tenant whose rate has risen, and would throttle the latter.

**Cost.** An overloaded port of a bridge now delays the attachment's packets for its other ports, where it used to drop only its own. A stopped port stalls them for up to 400 ms in every 10 s. The effect on throughput was not measured.

**Tests.** `TapBacklogTest.test_backlog_does_not_overflow_the_next_queue` (1,325 drops without the fix) and `test_stopped_port_does_not_block_the_attachment`. The expected failure is `test_known_bug_gw_600_a_routed_backlog_overflows_the_next_queue`.

## Why a routed hop has no fix

No further code was built. These are the ways in which the gateway could learn the next queue's state, or do without it:

| Way | Why it fails |
|---|---|
| The send buffer, or a transmit timestamp | Both need the packet's socket, from which the kernel detaches it before routing. |
| Reading the next qdisc by netlink | The manual advises moving the device to the tenant's namespace, which the gateway cannot enter without `CAP_SYS_ADMIN`. In its own, the next device depends on each packet's route, and waiting for any full qdisc lets one tenant stop all others. |
| Pacing by the frames' original spacing | At the original rate the backlog never drains, so each pause adds its delay for good. At k times that rate, it overflows the queue of any tenant that uses over 1/k of its link. |

A refusal fails too: routing is configured after the port has opened, outside the gateway's view, and loses nothing with a sufficient queue.

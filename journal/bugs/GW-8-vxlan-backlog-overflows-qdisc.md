# GW-8: a VXLAN attachment lost its backlog in the qdisc

**Found by** a model tester of dependencies.

**Symptom.** After a pause of 0.25 s, on a 100 Mbit/s interface at 60% load, 695 to 2,457 packets were lost and none was counted.

**Cause.** Backpressure relied on `EAGAIN`, but the sockets' buffers were far larger than the qdisc. Without `IP_RECVERR`, a refused send succeeds.

**Fix.** `VxlanSender` sets `IP_RECVERR` and repeats a refused datagram. It also limits what the kernel holds to a window, which adapts to
drain within 30 ms, and then lets the queue empty. The window is meant for queues that drop silently: that of an unresolved neighbor, and
CoDel. The test kernel has no `fq_codel`, so that part is untested.

It no longer sends with GSO. By the kernel's design, `tbf` and `cake` split such a send and report success although they drop parts of it.

A first design only shrank `SO_SNDBUF`. A buffer below the neighbor queue's limit would have blocked the link for as long as the remote endpoint was
down. For the same reason, and because a device may refuse one frame forever, a wait ends after 300 ms without progress.

**Cost.** Together with [ISO-1](ISO-1-udp-payload-enters-other-slice.md), VXLAN over veth has a third of its throughput. These are three
alternating runs of `benchmarks/attachments.py --kinds vxlan --offloads on`, at a load average of about 160 on 32 cores:

| | 7ed4113 | Without GRO and GSO |
|---|---|---|
| One TCP connection, Gbit/s | 1.49, 1.97, 1.92 | 0.53, 0.57, 0.63 |
| 64-byte frames, Mpps | 0.42, 0.39, 0.38 | 0.13, 0.13, 0.14 |

**Tests.** `namespaces.vxlan_backlog`, and `VxlanAttachmentTest.AnIcmpErrorCostsNoLaterFrame` for a side effect of `IP_RECVERR`.

## An enlarged window overflowed the neighbor queue

**Symptom.** A model tester sent 4,000 frames/s in bursts of 200, and delayed one resolution of the next hop by 200 ms. Up to 757 frames were lost, uncounted.

**Cause.** Only the minimal window is below `unres_qlen_bytes`. Bursts enlarge the window, and so does a resolution, which looks like another sender's standing queue.
The neighbor queue then drops its oldest datagram for each new one, so the sockets' memory never reaches the window.

**Fix.** An enlarged window applies only if the last send passed the neighbor queue. That send requests a `SOF_TIMESTAMPING_TX_SCHED` timestamp, which the kernel
queues during the system call once it has the link-layer address.

**Rejected, and not built.** Netlink queries of the route and the neighbor can block on the RTNL lock. Notifications do not report the start of a resolution.
A fixed minimal window is slow behind a standing queue.

**Result.** With frames of 1,400, 1,000 and 100 bytes, the loss fell from 752, 641 and 0 to none, also with five resolutions.
With one flow, about 25 frames were reordered in each run, before and after the fix. That cause was not examined.

**Cost.** Four system calls for each 32 KiB or more, and only while the window is enlarged; the check of the window already takes eight.
Three alternating runs of `benchmarks/attachments.py`, at a load average of about 110, could show only a large change. The medians were 1.39 and 1.64 Gbit/s
for TCP before and after, and 0.35 Mpps for 64-byte frames both times.

**Test.** `test_output_waits_for_each_resolution_of_the_next_hop` in `namespaces.vxlan_backlog`.

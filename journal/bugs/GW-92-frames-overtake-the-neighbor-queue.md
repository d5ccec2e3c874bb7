# GW-92: frames overtook those in the kernel's neighbor queue

**Symptom.** After `ip neigh flush` in a gateway's namespace, a few frames of a flow arrived early. The test below found 10 inversions in 200 resolutions.

**Cause.** Linux queues packets for an unresolved neighbor. The CPU that handles the answer marks the entry as valid and then sends that queue, so a sender on another CPU passes it.
Plain Linux does the same: a kernel VXLAN device without Zinnia had 220 inversions in 200 flushes (141,032 datagrams), and none without a flush (120,420).

**Fix.** The gateway never has more than one send in that queue. The kernel gives each send a timestamp once it has passed the queue (`NeighborQueueProbe`).
Without one, `VxlanSender` waits until its sockets are empty. It used these timestamps before, but only to limit its window, and that special case is gone.

A next hop that is down must not block the link. After 300 ms the sender therefore accepts further frames, and keeps 256 KiB of them itself instead of passing them to the kernel.
The excess, which the kernel dropped silently, is now counted.

| Rejected, and not built | Why |
|---|---|
| Check only the last send of a batch | A resolution on a LAN is shorter than a batch. |
| Follow the neighbor table by netlink | The event arrives after the sends that it should have stopped. |
| A permanent neighbor entry | It takes the entry from the administrator, and misses a new MAC address. |

The tunnels between switches number their datagrams, and a TAP device has no neighbor queue. The remote endpoint's own kernel can still reorder what it sends.

**Cost.** One `recvmmsg` for each send, which is an aggregate of up to 64 KiB. It has not been timed. A resolution delays output by at least 250 µs.

**Test.** `test_no_frame_overtakes_those_that_waited_for_the_next_hop` in `namespaces.vxlan_backlog`.

# Ring attachments

## Problem

In 0.3.1 a saturated gateway spent 1.63 of its 2.97 us per packet in its tenants' sockets. An experiment with trusted, always polled rings took a gateway from 2.8 to 1.8 us.
A product needs more: clients that exist, memory that it cannot trust, no cost while idle, and every event that a stream survives.

## Design

**A ring is a transport of the stream attachment, not a fourth kind.** `StreamPort` talks to a `StreamConnection`, which is a socket or a pair of rings, and sees a byte stream of records from both.
Reservations, the socket's ownership, start and stop records, lanes and the saved state therefore exist once, and `gateway/core` did not change. The controller has one new check, the feature level.

| Question | Choice | Rejected |
|---|---|---|
| Control records for DPDK | None. A movable attachment refuses the Ethernet mode in the handshake, with the reason. | Short descriptors: a forwarder such as testpmd would return the empty stop record, which is also its answer, and go on sending. |
| When a client replaces another | When its handshake is complete. | At `accept`, as for sockets: an invalid client would end a good connection, and a move would trust a client without rings. |
| Polling | The first interrupt masks the next. `Poller` checks the ring in each wait, and unmasks it before a sleep or after 256 empty checks. | A timer, or polling always: thousands of idle rings would cost a core. |
| A full ring | Checks with a backoff from 50 us to 10 ms. | memif has no interrupt for free buffers. |
| Interrupting a client | An AIO request with `IOCB_FLAG_RESFD`. | `write` on the client's eventfd: the client shares `O_NONBLOCK`, so it can clear that flag, fill the counter and block the packet thread for good. |
| SIGBUS | Only a memfd of normal pages with `F_SEAL_SHRINK`. | A signal handler. Huge pages are refused, because a hole in them faults when the pool is empty. |
| Saved state | The accepted handshake messages and their descriptors, which the successor checks again. The indexes stay in the rings. | A second description of the layout. This one also covers an incomplete handshake. |
| Unmapping | On the setup thread, since the last reference frees the client's pages. | |

### What DPDK does

From its driver's source, and confirmed where noted with `dpdk-testpmd` 22.11:

- It sends one region, sealed against shrinking, and an eventfd per ring (confirmed: the gateway accepts nothing else). Its socket is abstract unless `socket-abstract=no`.
- It resets both rings' indexes when it reads `CONNECTED`, and offers no receive buffer before its first poll. So the gateway measures a backlog against the most buffers that were ever offered, not the ring's size.
- It has no fence between storing `head` and loading the interrupt mask, so both sides can miss each other. After unmasking an Ethernet ring, the gateway checks it once more, within 1 ms.
- Its fast transmit path sets the flag `NEXT` and does not clear it for the slot's next frame, so the gateway clears it.
- It does not reconnect, and drops a frame when its ring is full.

## Rings against sockets

`site-rings` and `site-sockets` on an idle 32-core EPYC, alternately, three runs each, shortened to 2 s of warm-up and 3 s of measurement. The generator used the packed mode.
The first two rows are of 550f8c63. The others are of da655bee, the rings with the prefetch that is described below, and one of their three outputs was lost.

| | Sockets | Rings |
|---|---|---|
| 1M packets/s: median; p99, ms | 6.7, 3.5, 4.0; 59, 7.3, 11 | 3.3, 3.2, 3.1; 7.6, 5.6, 5.2 |
| 1M packets/s: 1,000 packets per core-second of all switches | 135, 149, 140 | 178, 185, 187 |
| 0.90M | Lossless | Lossless |
| 1.22M | p99 of 58, 11 and 13 ms | Lossless, with a p99 under 10 ms |
| 1.64M, p99 in ms | 1,711, 1,476, 264 | 12, 369 |

The first run of each in the first two rows had steal time. The searches were cut off after these three trials, so the lossless rate is between 0.90M and 1.22M with sockets, and between 1.22M and 1.64M with rings.
**The targets are missed:** 2.8M, and a median of 0.5 ms at 1M. Rings save 1.7 of 7.1 us per packet there. That the remaining median comes from the ingress period and the batch intervals is inferred, not profiled.
No completed trial was invalid, so the generator kept its schedule up to 1.64M. For rings it takes a pinned thread per 500,000 sent and received packets/s, twice as many as for sockets.

`site-headroom` failed in its one run at 1.4M: the drain left the replicas on its host. The cause was not captured; the likely one is that three hosts lack the capacity. At 20,000 packets/s it passes.

The first search offered 120 times its rate, because the lab gave each Zipf tenant the whole of it. They now share it.

## memif's layout against a packed ring

`ring_benchmark` measures the gateway's read and write of a packet, for 60 Zipf tenants with 500,000 IMIX packets/s. In ns:

| Machine | Ethernet mode | Batches in memif's buffers | Ring of bytes (the packed mode) |
|---|---|---|---|
| Loaded, threads not pinned, a prototype of the benchmark, 9 runs | 194 to 372, median 313 | 129 to 273, median 244 | 67 to 135, median 111 |
| The same machine, the benchmark, 1 run | 306 | | 141 |
| Loaded, pinned, 3 runs | 359 to 441 | | 326 to 358 |
| Idle EPYC, not pinned, 3 runs | 206, 467, 357 | | 316, 241, 289 |
| Idle EPYC, pinned, 6 runs | 344 to 533, median 453 | | 378 to 640, median 437 |

The first packed mode kept memif's descriptors and put a batch into each buffer. With writes 20 us apart, a batch is one or two packets, so it gained little, and a ring of bytes replaced it.

The first row suggested a factor of two or more, and that was a wrong guess about the general case: **on the idle machine the layouts do not differ beyond the noise.** The likely reason is that both then wait for the same bytes to arrive from another core's cache.
Even the first row's 200 ns are under 4% of a packet's 5.4 us today. So speed does not justify two modes yet. The packed mode stays because it carries the control records, as the same byte stream as a socket. The scenario has not been timed with `memif_ethernet_mode`.

Prefetching a ready ring's first 512 bytes in the poller's check gave 362 to 452 ns in 4 runs, inside the range without it, and was dropped.

## In each event

| Event | A ring | Test |
|---|---|---|
| A vswitch's move | Takes no part: the link holds the frames. | `test_dpdk.py`, `scenarios/ci/rings.yaml` |
| A split or a merge | The same. | `scenarios/ci/rings.yaml` |
| A vswitch's failover | The same. | `test_dpdk.py` |
| An attachment's move | The stop record follows the unread output, and its answer the unread input, so the source hands over after both rings are empty. | `test_a_move_loses_no_frame_in_a_ring`, `RingConnectionTest` |
| A gateway's failover | The client still has the memory, and reads the rest. What it had written for the lost gateway is lost, as in a socket, and a deposed gateway forwards none of it. | `test_a_takeover_keeps_...`, `test_a_deposed_gateway_...` |
| A lane's drain | As a move. | `test_lanes_are_drained_and_returned_with_half_full_rings` |
| An update | Stays connected, unless the update reopens the port, as a change of `memif` does. | `test_an_update_keeps_the_rings` |
| A restart in place | The successor inherits the socket, the memfd and the eventfds, and touches no ring before the commit. A client that has made its memory invalid loses its connection, and does not prevent the restart. | `ARestart...` in `memif_attachment_test.cc`, `test_rings.py`, `test_dpdk.py` |
| A restore | The store has only `stream.memif`, and the reservation is a stream's. The gateway keeps its port, also for a slice that the backup lacks. | `test_restore_keeps_the_rings_of_a_stored_and_of_an_adopted_slice` |
| An upgrade | `apply` refuses rings below level 5, so no gateway of 0.3.1 opens or inherits one. | `RingsNeedLevel5` |

The simulator has no ports, so the feature audit's case `rings` combines them with random operations and faults. In one run of 20 faults, 25 moves of attachments and 10 updates, it lost packets only in the windows of gateways' faults.

## Open

- The gateway faults in the client's pages on the packet thread, at their first use.
- Closing a descriptor that a client has queued in the socket can be slow. That holds for a stream's Unix socket too.

# GW-70: a concurrent enqueue hides a qdisc's drop of a VXLAN frame

**Found by** a model developer who traced TST-12.

**How it showed.** Behind a full 20 KB `tbf` that another CPU also sent through, 3 of 10 runs lost 1 of 22,500 frames, and counted no drop.

**Cause.** In recent kernels, `__dev_xmit_skb` leaves a packet on a locked qdisc's `defer_list` if another CPU is about to enqueue, and returns success.
`VxlanSender` then gets no `ENOBUFS`. This is from the published patch and these experiments; the kernel was not traced.
The competitor's datagrams exceed the `burst`, so they take no room in the queue.

| Competitor | Lost by the gateway, of 1,500 | Lost by a plain socket, of 5,000 |
|---|---|---|
| On the sender's CPU | 0, 0, 0 | 0, 0 |
| On another CPU | 3, 4, 3 | 5, 1 |

A frame that the qdisc always refuses is repeated until the race hides it: with that competitor, none of 50 was counted in two runs.

**Tried.**

- A build that limits its queued output to half of what the qdisc held at the last `ENOBUFS`. It lost nothing in three runs with that competitor,
  but 2, 0 and 3 frames once another sender also filled the queue.
- `SO_MEMINFO` around each send, on a plain socket. The drop counter stays zero. A send queue that has not grown missed one of 6 drops,
  and marked 5% of the delivered datagrams, which a repetition would duplicate.
- Transmit timestamps, on a plain socket. The missing ones equalled the losses in four runs, so they could count the drops. They come after later frames
  have been queued, too late to repeat one in order. This was not built into the gateway: it needs the driver's support and an error-queue message
  for each datagram, and an overflow of that queue would count delivered frames as dropped.

By the same source, a lockless root qdisc (`pfifo_fast`) is not affected. That is untested.

**Test.** `test_known_bug_gw_70_a_concurrent_enqueue_hides_the_drop_of_a_frame` in `namespaces.vxlan_backlog`.
The bug showed in 81 of 120 runs, and the test skipped itself in the others.

**The drops are now exported.** The kernel reports success, so the frame is lost in the underlay, and the gateway cannot repeat it. The switch's counter `machine_qdisc` has the drops of all
root qdiscs in its network namespace, which bound those losses. It costs one dump on the probe thread for each load report of a gateway with a VXLAN port.
`test_the_switch_counts_the_drops_that_a_concurrent_enqueue_hides` replaces the test above, which could only pass or skip (TST-14). It fails at 558fa266.

At first that test counted the competitor's drops towards the tenant's frames, so its last assertion could hardly fail. It now subtracts the competitor's datagrams, requires that the counter
equals the qdisc's, and adds 20 frames that the qdisc always refuses. The gateway's repetitions count as drops too, so the counter remains an upper bound.

**No refusal is possible either.** The qdisc and the other senders can change at any time, and the gateway learns of the drop only from a counter that includes their packets. Refusing every locked qdisc would refuse Linux's default, `fq_codel`.

**Expected failure.** `test_known_bug_gw_70_a_concurrent_enqueue_hides_a_drop_from_the_slice` sends frames that the qdisc always refuses, and requires the slice to count each. It skips itself only if a plain socket sees no hidden drop in 3 s, as on an earlier kernel.

At first it compared the slice's whole count, which includes 10 drops from the setup, so it failed even if every frame was counted. It now subtracts them.
One of four runs then saw no hidden drop in 10 rounds, so it has up to 30. In 12 further runs the bug showed by round 8.

## Transmit timestamps in the gateway

A [prototype](../alternatives/vxlan-transmit-timestamps.patch) also requests the driver's timestamp of each send. Once a socket's send queue is empty, it counts the sends without one as `attachment_down`. It was not kept.

| | Unchanged | Prototype |
|---|---|---|
| Counted, of 100 frames that the qdisc refuses | 80 | 100 |
| Runs in which the expected failure's assertion held for 10 rounds | 1 of 4 | 4 of 4 |
| Counted as dropped while all of 500 frames arrived through `macvlan` | 0 | 508, with other frames |
| The gateway's CPU time per single datagram, three runs on an overloaded machine | 13.8 to 15.4 µs | 14.5 to 16.5 µs |

It counts the hidden drops, but cannot repeat the frames, and a driver without timestamps makes it count every delivered frame.
Counting only between two confirmed sends of a socket would avoid that case. By inference, it would still count delivered frames behind `netem`, which releases a packet's memory before it is sent,
and after an overflow of the error queue. Such an overflow would also discard the timestamps that `NeighborQueueProbe` needs.

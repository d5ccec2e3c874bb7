# GW-31: a standing queue on the underlay interface throttled a VXLAN attachment

**Found by** a model tester of the gateway fixes. It was a regression from the fix of GW-8, and never released.

**Symptom.** Four TCP transfers kept a queue of 11 ms on a 200 Mbit/s interface. A tenant that received 32 Mbit/s lost 103,688 of 221,000 frames as `queue_full`.

**Cause.** `VxlanSender` sent one window and waited until all of it had left. The window grew only if that took a single poll, so the rate was
96 KiB of kernel memory per queue delay.

**Fix.** The sender separates the time before its first datagram leaves from the time that the rest take. The window grows while the former
is over a third of the wait. It returns to its minimum after 5 s without use, because the queue of an unresolved neighbor holds little more.

The case then lost no frame, at queue delays of 12 and 20 ms. One run reordered 128 frames; three runs with the veth's input steered to one CPU reordered
none, so the cause is inferred to be veth. With a qdisc of 200 KB that overflows, it lost none, and 7ed4113 lost 18,839.

**Cost.** Behind a standing queue, a backlog leaves in bursts of several times that queue's length.

**Test.** `test_the_window_grows_behind_a_standing_queue_of_another_sender` in `namespaces.vxlan_backlog`.

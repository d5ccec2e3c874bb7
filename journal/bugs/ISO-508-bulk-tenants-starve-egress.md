# ISO-508: bulk tenants at a busy interface starve a light tenant

**Found by** a model tester of the fabric's edge.

**Symptom.** At 20 Mbit/s with `pfifo_fast`, two bulk tenants cost a light one about 40% of its egress, and one with the DSCP AF42 cost it 84%. That one also delayed the heartbeats, and caused another slice's takeover.

**Causes.** Each attachment had a window of its own, which grew when it waited behind another's, and took 300 ms without its own progress for a dead interface. Linux derives a local priority from the `IP_TOS` control message.

**Fix.** `EgressWindow` is one window for each interface, in equal shares for the attachments that have had to wait. Any attachment's departures count as progress, and as the end of other programs' standing queue.
A send whose DSCP implies a priority sets the socket's `IP_TOS` and `SO_PRIORITY` instead, and resets them, so that a rollback inherits an unchanged socket.

**Rejected, and not built.** A central round-robin queue that waits for the whole window: one tenant's slow `htb` class would set everyone's rate. Now an attachment whose own datagrams leave within 5 ms waits for nobody, and the others for at most 60 ms.

**What failed.** Halving by the time of the poll that found the queue empty shrank the window whenever the packet thread was late. Under QEMU on an overloaded machine, under a quarter of the frames left in time. Only a poll that finds datagrams counts now.

**Cost.** Three system calls for each send with such a DSCP, and a route lookup every 2 s for each sending attachment. The window of a multipath route is that of one next hop.
Two alternating runs of `benchmarks/attachments.py` over veth, at a load average of 58 and before the last changes of the adaptation, can show only a large change: 0.86 and 1.22 Gbit/s before, 0.93 and 1.24 after; 0.34 and 0.45 Mpps before, 0.34 twice after.

**Tests.** `namespaces.egress_window`. Eight backlogs kept a median of 3.8 MB in the qdisc, and now under 125 KB. The tester's three cases lose nothing.

# GW-37: a planned floating move lost about 1 s of pings

**State.** Fixed for threads that are not scheduled. No fix is possible for a stall inside a change.

**Found by** `namespaces.floating_address`, once, at a load average of 300 to 390 on 32 cores.

**Symptom.** The comparison of the captures lacked about 1 s of pings. The controller logged no takeover or abort during the moves.

**Cause (inferred).** A starved thread did not renew the address within its lifetime of 2 s. Stopping only the gateway's address thread for 3 s,
with ptrace, gives the same symptom: about 1 s of pings lost, and no takeover.

A wrong guess was that the move waits for a time instead of that thread's result. The code shows that the announcement, the withdrawal and the handoff
each wait for `is_settled`. The address expires with or without a move.

**Fix.** Path probes no longer delay renewals (GW-47). Address changes go to one ordered queue, which the address thread or the probe thread runs,
whichever is scheduled first.

**Cost.** One more thread in a gateway with floating addresses, and one more wakeup per renewal.

**Second fix.** The address still expired if both threads stalled. After 400 ms the packet thread now runs the queue itself, unless a worker is inside a change.

**Why the rest is impossible.** A worker that stalls inside a change may be waiting for the kernel's rtnetlink lock, which every renewal needs. The packet thread
would then stop all attachments and renew nothing. A paused gateway's address must expire after 2 s, and the kernel cannot tell that pause from such a stall.
Which case the original run had is unknown. With a longer lifetime on `lo` alone, another interface with the default `arp_ignore` would answer for a dead gateway's address.

**Tests.** `namespaces.stalled_thread` stops threads with ptrace. A move completes without both workers. With one stopped inside a renewal, the address expires (expected failure).

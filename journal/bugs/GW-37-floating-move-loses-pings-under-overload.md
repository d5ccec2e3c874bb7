# GW-37: a planned floating move lost about 1 s of pings (partly fixed)

**Found by** `namespaces.floating_address`, once, at a load average of 300 to 390 on 32 cores.

**Symptom.** The comparison of the captures lacked about 1 s of pings. The controller logged no takeover or abort during the moves.

**Cause (inferred).** A starved thread did not renew the address within its lifetime of 2 s. Stopping only the gateway's address thread for 3 s,
with ptrace, gives the same symptom: about 1 s of pings lost, and no takeover.

A wrong guess was that the move waits for a time instead of that thread's result. The code shows that the announcement, the withdrawal and the handoff
each wait for `is_settled`. The address expires with or without a move.

**Fix.** Path probes no longer delay renewals (GW-47). Address changes go to one ordered queue, which the address thread or the probe thread runs,
whichever is scheduled first.

**Cost.** One more thread in a gateway with floating addresses, and one more wakeup per renewal.

**Remaining.** The address still expires if both threads stall for 2 s, or one stalls inside a change, as behind the kernel's rtnetlink lock. Which case the
original run had is unknown. A paused gateway's address must expire, and the kernel cannot tell that pause from such a stall. Two options were rejected without a trial.
With a longer lifetime on `lo` alone, another interface with the default `arp_ignore` would answer for a dead gateway's address.
With renewals on the packet thread, that lock would stop all attachments of the gateway.

**Tests.** `namespaces.stalled_thread` stops threads with ptrace. A move completes without the address threads; without both threads, the address expires (expected failure).

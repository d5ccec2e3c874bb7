# GW-71: a gateway's move or restart makes its backlog look like a burst

**How it showed.** A policer dropped 9 to 14% of a tenant that sent half its rate.

**Cause.** Arrival times were kept beside the ingress queue, and only the queue's bytes were handed over or saved.

**Fix.** At feature level 3 the times are [records in those bytes](../arrival-times-in-the-stream.md). A handoff and a restart
pass on the clock that they use. Frames that a move's target holds count as having arrived since the first of them.

**Cost.** 17 bytes per millisecond with traffic, and about 6 per data message.

**Tests.** `GatewayBacklogTest`, for a move and a restart. On real processes, each lost none of 6,000 packets.

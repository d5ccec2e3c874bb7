# FN-712: an overdue TCP mapping admits new connections (partly fixed)

**Found by** a model's review of the journal. It was reproduced in a unit test only.

**How it shows.** With endpoint-independent filtering, a SYN from a new remote host passes while the mapping's only session is overdue. It reaches the mapping's own subscriber, and the log has not released the port yet.

**Cause.** A mapping counts its sessions, and has no deadline. TCP sessions are found only by their remote endpoint.

**Rejected on paper.**

| Fix | Why not |
|---|---|
| Keep the latest deadline in the mapping. | A closing connection lowers its deadline from hours to minutes, and the maximum of the others is unknown. |
| Refuse new inbound connections while any entry is overdue. | That drops valid SYNs whenever a neighbor pauses. |

**Fix.** From feature level 4 on, six unused bytes of a mapping hold the remote endpoint of its latest TCP session. If the mapping counts one session, and that one is stored and expired, an inbound SYN is treated as if there were no mapping.
The bytes are only a lookup key, so an outdated or zero value never refuses a valid SYN.

**What remains.** A mapping with several sessions that are all overdue, or whose only session is not its latest or precedes level 4. A list of each mapping's sessions would do. It needs two more entries for each further session, in transfers and in the memory limit.

**Cost.** One more lookup and write of a cached entry for each new TCP session, not measured.

**Test.** `OverdueMappingTest.ItAdmitsNoNewTcpConnection` fails without the fix. `KnownBugSeveralOverdueSessionsAdmitANewTcpConnection` shows the remainder.

# FN-712: an overdue TCP mapping admits new connections (open)

**Found by** a model's review of the journal. It was reproduced in a unit test only.

**How it shows.** With endpoint-independent filtering, a SYN from a new remote host passes while the mapping's only session is overdue. It reaches the mapping's own subscriber, and the log has not released the port yet.

**Cause.** A mapping counts its sessions, and has no deadline. TCP sessions are found only by their remote endpoint.

**Rejected on paper.** Nothing was built.

| Fix | Why not |
|---|---|
| Keep the latest deadline in the mapping. | A closing connection lowers its deadline from hours to minutes, and the maximum of the others is unknown. |
| Refuse new inbound connections while any entry is overdue. | That drops valid SYNs whenever a neighbor pauses. |

A list of each mapping's sessions would do. It needs a new layout of the session tables.

**Test.** `OverdueMappingTest.KnownBugItAdmitsANewTcpConnection`, an expected failure.

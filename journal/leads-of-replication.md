# Leads of replication

The model testers of replication and of suspected bugs noted these at 7ed4113.

| Lead | Verdict |
|---|---|
| One lost redirect hides a failover from a gateway without controllers. | Reproduced: [MOV-36](bugs/MOV-36-lost-redirect.md). |
| A new term pins all input until a blocked port's queue is logged again. | Reproduced in rings: [MOV-37](bugs/MOV-37-ring-pins-itself.md). |
| Rewiring defeats the neighbors' proof. | Fixed with REP-2: the survivor must have committed the configuration. |
| A snapshot's scan follows the growing end of a table. | Fixed with MOV-16. |
| A whole-slice move holds up the repairs of its other vswitches. | Fixed with REP-4. |
| A restart in place forgets the view that a standby has accepted. | From the source, harmless. A gateway that served a later term steps down only for a successor, which then refutes the proof by its own view or by its restart. |
| After eight recoveries, merged ranges mark valid views as discarded. | From the source, that can only refute the proof of a neighbor that has lost two members. It then waits, or keeps its state and raises `StateLost`. |
| A switch that failed in a move is excluded for 5 s, so a site of three machines has one backup meanwhile. | As designed, and reported as `degraded`. It costs time. |
| A chain of 64 vswitches on one switch pauses for 2 s in a failover. | Not run again. It costs time, and packets only beyond the ingress queue. |
| A backup held 918 MiB of log after a repair. | Not run again. MOV-15 bounds the primary, whose tail the backups follow. |
| After the loss of a store, a repeated ID deletes another tenant's vswitch. | Fixed with RST-5: identifiers do not repeat. |

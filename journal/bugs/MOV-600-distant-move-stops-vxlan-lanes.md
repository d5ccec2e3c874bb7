# MOV-600: a move beyond the round-trip limit of VXLAN lanes commits, and stops the slice (open)

**Found by** a model tester of clients. A slice with VXLAN `all_active` attachments moved to a switch 160 ms away. The move committed, and no
packet was delivered afterwards. At 110 ms, 5 of 8 flows stalled. At 40, 80 and 94 ms nothing was lost. Health blamed the path.

**Cause.** A lease ends 300 ms after the append of the latest committed record, and one such record is in flight. A lane therefore needs its own
round trip, twice the commit's and 50 ms to fit in 300 ms. Neither the move's validation, the planner nor the path check tests that.

**Proposed fix.** Abort the move in the path check and name the cause, and give the planner the same bound. Better, scale the lease and the fencing
time with the round trip, as floating addresses do.

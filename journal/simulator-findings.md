# What the simulator found

Links, replication, the node and the reconciler had been tested only by hand-written cases. The
simulator (`docs/simulator.md`) runs them together under seeded faults. Its first 60 seeds passed; the
next 250 gave 8 failures. Seed numbers refer to the commit of the time and do not replay later.

## Defects in the product

No seed has shown a duplicate, a reordering, a lost commit or two writers. Three defects lost packets
that a live switch still held, three left the cluster stuck, and one stopped traffic needlessly.

| Seeds | Symptom | Cause | Fix | Regression test |
|---|---|---|---|---|
| 101, 183, 260, 348 | Packets lost in a planned move while egress was blocked. | The receiver treats a former primary as dead if it sends nothing above the gap for 90 ms. Flow control, added minutes earlier, stopped that sender for as long as the receiver had unread bytes. | The wait does not run while the receiver has an unread backlog. | `Node.DoesNotSkipASourceThatFlowControlHoldsBack` |
| 116 | A former primary's last outputs lost, although it was reachable. | Their receiver failed over. The former primary's control connections were delayed, so it sent to the paused old receiver, while its successor knew the new one and sent it a `Skip`. Its detour through the successor was dropped for naming an old epoch. | The successor answers such a detour with a redirect. | `Node.SourceLearnsOfAFailoverOfTheReceiverFromTheTarget` |
| 28 | Packets lost within a millisecond of a handoff. | A primary that later crashed had started the receiver's skip wait. The first `Skip` of a later primary found it expired. | The wait restarts when a higher epoch asks for a skip. | `LinkReceiverTest.SkipOfALaterEpochWaitsItsOwnTime` |
| 115 | A running switch refused for ever as "replaced by a later process". | The Hello of a crashed process was still queued for one controller, which registered it after its successor. | A process replaces a registered one only after it has repeated that one's incarnation, which proves that it outlived it. This costs a restart one round trip. | `RecoveryTest.LateHelloOfACrashedProcessDoesNotDisplaceItsSuccessor` |
| 190, 768, 769 | A vswitch that had lost all replicas was never recreated. | Neighbors probe the old primary's address. The restarted switch has no key for the slice and cannot answer, so it stayed suspected and could not be chosen. It was the only candidate. | Selection ignores suspicions of an address that a placement still names under an earlier incarnation. | `RecoveryTest.SuspicionOfAPredecessorDoesNotExcludeARestartedSwitch` |
| 459 | With three switches, a restarted backup was never replaced. | The same old suspicion was over a second old, so the learner was failed before it received its key, every 5 s. | A member's timeout starts no earlier than the phase. | `RecoveryTest.SuspicionOfAPredecessorDoesNotFailALearner` |
| 248 | Traffic stopped for 2.8 s with faults of the controllers only. | The target's reports were late, so after 1 s a controller sealed a working replica set and dropped the silent member. | The timeout is 1 s if a member sees a fault, and 10 s otherwise. | `RecoveryTest.LateReportsOfAHandoffCauseNoSeal` |

The causes of 116, 28, 115, 459 and 248 were read from traces. Those of the first row and of 190 were
inferred from the enabled faults and the code.

For the late Hello, ordering processes by a start time was rejected without trial: nothing else depends
on the switches' clocks.

## Mistakes in the checkers

- A gateway that crashed before its slice existed made the meter's upper bound too low (seed 161).
- P5 first allowed one change of a slice per apply request (seed 323). A request whose transaction has
  an unknown result is evaluated again, so requests A and B that overlap can write A, B, A. P5 now requires
  that each written specification was submitted and that no move is part of the transaction.
- The 2 s bound on packet delay first applied to any number of overlapping controller faults. Timeouts
  may seal a replica set whose members no controller hears, so it now applies to one fault at a time.

## Left as it is

If the source of a handoff and a backup of its old set are both destroyed, recovery declares the state
lost even when a sealed member of the new set holds the handoff and that set has its quorum. The quorum
of the old set looks unnecessary in that case. Seed 28 showed the situation. Changing the rule needs the
model first.

## Speed

The first version took 11 ms per move. Its profile was flat: the largest function had 5%, and AES-GCM
5%. The cost followed the number of packets, 330 per move, most of them sent while a slice waited for a
timeout. Traffic now slows down while no move or recovery advances and comes in bursts around handoffs
and seals, which left 51 packets per move. In the profile after that, the simulator's own functions
have 12%, the reconciler's 11% and the C library (mostly allocation and string comparison) 21%.

## Long runs

Each seed has `--moves 100`. A move counts if a client requested it and it started to copy.

| Commit | Seeds | Moves | Committed | Faults | Recoveries | Violations or stalled links |
|---|---|---|---|---|---|---|
| 0454fff | 1,925 | 201,625 | 169,579 | 220,911 | 97,136 | 0 |

That run was stopped when the link code changed.

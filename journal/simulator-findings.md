# What the simulator found

Links, replication, the node and the reconciler had been tested only by hand-written cases. The
simulator (`docs/simulator.md`) runs them together under seeded faults. Its first 60 seeds passed; the
next 250 gave 8 failures. Seed numbers refer to the commit of the time and do not replay later.

## Defects in the product

No seed has shown a duplicate, a reordering, a lost commit or two writers. Five defects lost packets
that a live switch still held, four left the cluster stuck, and one stopped traffic needlessly.
The last one found has its own section below.

| Seeds | Symptom | Cause | Fix | Regression test |
|---|---|---|---|---|
| 101, 183, 260, 348 | Packets lost in a planned move while egress was blocked. | The receiver treats a former primary as dead if it sends nothing above the gap for 90 ms. Flow control, added minutes earlier, stopped that sender for as long as the receiver had unread bytes. | The wait does not run while the receiver has an unread backlog. | `Node.DoesNotSkipASourceThatFlowControlHoldsBack` |
| 116 | A former primary's last outputs lost, although it was reachable. | Their receiver failed over. The former primary's control connections were delayed, so it sent to the paused old receiver, while its successor knew the new one and sent it a `Skip`. Its detour through the successor was dropped for naming an old epoch. | The successor answers such a detour with a redirect. | `Node.SourceLearnsOfAFailoverOfTheReceiverFromTheTarget` |
| 28 | Packets lost within a millisecond of a handoff. | A primary that later crashed had started the receiver's skip wait. The first `Skip` of a later primary found it expired. | The wait restarts when a higher epoch asks for a skip. | `LinkReceiverTest.SkipOfALaterEpochWaitsItsOwnTime` |
| 115 | A running switch refused for ever as "replaced by a later process". | The Hello of a crashed process was still queued for one controller, which registered it after its successor. | A process replaces a registered one only after it has repeated that one's incarnation, which proves that it outlived it. This costs a restart one round trip. | `RecoveryTest.LateHelloOfACrashedProcessDoesNotDisplaceItsSuccessor` |
| 190, 768, 769 | A vswitch that had lost all replicas was never recreated. | Neighbors probe the old primary's address. The restarted switch has no key for the slice and cannot answer, so it stayed suspected and could not be chosen. It was the only candidate. | Selection ignores suspicions of an address that a placement still names under an earlier incarnation. | `RecoveryTest.SuspicionOfAPredecessorDoesNotExcludeARestartedSwitch` |
| 459 | With three switches, a restarted backup was never replaced. | The same old suspicion was over a second old, so the learner was failed before it received its key, every 5 s. | A member's timeout starts no earlier than the phase. | `RecoveryTest.SuspicionOfAPredecessorDoesNotFailALearner` |
| 248 | Traffic stopped for 2.8 s with faults of the controllers only. | The target's reports were late, so after 1 s a controller sealed a working replica set and dropped the silent member. | The timeout is 1 s if a member sees a fault, and 10 s otherwise. | `RecoveryTest.LateReportsOfAHandoffCauseNoSeal` |
| 1848, 2545 | A restarted gateway dropped the packets that it had admitted in its first 102 ms and 9 ms. | A controller's cache runs ahead of its watch by its own writes. One with a late watch bound the attachment, and sent the vswitch's generation from before a state loss. The gateway reset the link when it learned the current one. | The binding transaction also compares the revision of the peer's record. | `RecoveryTest.RestartedGatewayNeverReceivesAStaleGenerationOfItsPeer` |
| 5888 | A backup stopped following the log while it counted as healthy. A copy from it stalled, and a move of the whole slice waited behind that. | A seal reached the backup after its recovery had finished. It discarded bytes that it had already acknowledged to the new epoch. | A late seal keeps those bytes. A code review had found this shortly before the seed failed. | `Node.LateSealKeepsWhatABackupAcknowledgedToTheNewEpoch` |

The causes of 116, 28, 115, 459, 248, 1848, 2545 and 5888 were read from traces. Those of the first row
and of 190 were inferred from the enabled faults and the code. The last three seeds pass on a71e0ab,
where they failed, with only their own fix applied.

For 1848, sending the dropped packets again in the new generation was rejected without trial: a primary
of the old generation may have released them, and they would be duplicated.

For the late Hello, ordering processes by a start time was rejected without trial: nothing else depends
on the switches' clocks.

## A paused target uses up the skip wait

In seed 3413 of 7010a4f, a planned move lost one packet although its source was healthy. The source had
no acknowledgement of its last record from its own backup, which was the target, and so had to ask the
target for the commit position. The target sent one `Skip` and was then paused for 152 ms. That time
counted towards the receiver's wait of 90 ms. The receiver skipped the packet 9 ms after the target
resumed, just as the source learned that it could release it.

One interval between two `Skip` messages now counts for at most a quarter of the wait, or 2 ms if that is
longer (`LinkReceiverTest.PauseOfTheNewSenderDoesNotUseUpTheSkipWait`). That changes the seed's run before
the loss, so the fix was confirmed by enabling it only 0.2 s before the loss. The packet then arrived.

## Mistakes in the checkers

- A gateway that crashed before its slice existed made the meter's upper bound too low (seed 161).
- P5 first allowed one change of a slice per apply request (seed 323). A request whose transaction has
  an unknown result is evaluated again, so requests A and B that overlap can write A, B, A. P5 now requires
  that each written specification was submitted and that no move is part of the transaction.
- The 2 s bound on packet delay first applied to any number of overlapping controller faults. Timeouts
  may seal a replica set whose members no controller hears, so it was limited to one fault at a time.

A review found the last two corrections too broad, and both were narrowed:

- P5 accepted any specification ever submitted. It now forgets a request at the first write of the
  slice after its answer. A request that is never answered stays. A temporary change that wrote the
  slice's first specification in place of a later one failed 3 of 3 seeds.
- The limit to one fault at a time exempted 297 of the 396 seeds with controller faults only (among
  seeds 1 to 3,000), including every loss of a majority. The bound now applies to all, except to packets
  in flight while a switch holds a sealed placement of their slice. All 396 pass. A temporary change
  that stopped input during a copy failed 11 of the first 40 formerly exempt seeds.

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
| a71e0ab | 6,750 | 706,448 | 593,145 | 749,333 | 437,665 | 3: seeds 1848, 2545 and 5888 |
| ba8f50c | 2,380 | 249,285 | 210,059 | 272,690 | 88,814 | 0 |
| 7010a4f | 10,000 | 1,045,204 | 878,354 | 1,122,723 | 662,762 | 1: seed 3413 |
| 531ef23 | 2,160 | 226,301 | 190,647 | 245,739 | 81,785 | 0 |
| c468afa | 10,000 | 1,045,513 | 878,586 | 1,125,831 | 476,994 | 0 |
| ff942eb | 10,000 | 1,027,285 | 865,658 | 1,488,446 | 459,341 | 0 |

The runs with fewer than 10,000 seeds were stopped when the code changed. A stopped run of 7010a4f's
simulator had passed 2,960 seeds. Its full run took about 140 s on 200 cores, and that of c468afa took
11 minutes with 14 processes. Each of the last three defects appeared in one or two of several thousand
seeds, so a run without a violation does not exclude rarer ones.

## After the new congestion control and failover rules

Their own checks had passed on 1,640 seeds, of which 160 ran on the final source. The next 4,960 seeds had four failures.

| Seeds | Violation | Cause | Fix |
|---|---|---|---|
| 497 | A link stalled. | After a stall of 66 s, a restarted gateway took its first RTT from the reply to an old probe. Pacing then put the next send 171 s ahead, and only that send could have corrected the RTT. | A pacing delay is at most 100 ms. |
| 383 | A healthy primary was deposed. | The 200 ms ran from the seal, so a sender's suspicion counted when it was 1 ms old. | The suspicion itself must last 200 ms. |
| 1149, 2073 | The same, just after the primary's switch had restarted. | The backup's unanswered probes of the dead process counted against its successor, whose log was already arriving. | A frame after 300 ms of silence restarts that timer. |

The first guess for the last row was that a new primary lacks the slice's key. Exempting a backup with an empty log changed nothing, and was removed.

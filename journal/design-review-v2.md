# Review of the second protocol

A reader who wrote none of it looked for interleavings that break the implementation, and scripted the
suspicions. Before the review, all but a few random seeds passed. The random runs miss most of these faults
because their traffic rarely stops and their vswitches have two ports.

## Confirmed and fixed

Each fault was reproduced before its fix.

| Interleaving | Effect | Fix | Test |
|---|---|---|---|
| A backup misses its sender's failover, is elected, and asks the deposed sender for input. That answers "I lack it". | 5 of 5 committed packets lost after one crash | The answer counts only from a view at least as late as the logged one. | `DeposedSenderCannotDeclareInputLost` |
| The same with a crashed sender or a moved attachment, and no later packet | Delays of 10 s and 0.7 s | A slow rebuild sends location queries. | `SuccessorFindsItsSenderWithoutAController`, `SuccessorOfThePrimaryFindsTheNewGateway` |
| A router and the next vswitch lose one machine while the ingress gateway is paused. To break rings, the router answered "I lack it" after 1 s. | 5 of 5 lost | An answer carries the length of the chain of waits, which reaches 64 only in a cycle. | `RouterThatWaitsForAPausedGatewayDoesNotDeclareOutputsLost` |
| Only retired members have the handoff, the primary crashes, and a fence is raised and withdrawn. The fence destroyed their shipper. | No primary, permanently | A fence only suspends the shipping. | `RetiredMembersPassOnTheHandoffAfterAWithdrawnFence` |
| After a double fault, the repair hands off to the same primary before the gap is abandoned. The sender assumed the gap to be in flight. | The link stalls permanently. | Ports that continue through a handoff assume nothing. | `GapIsSkippedAlthoughARepairHandsOffMeanwhile` |
| An idle primary crashes with undelivered outputs. No message is unanswered. | 2 s until the idle probe | A sender probes after 100 ms of unfreed bytes. That also repairs a lost acknowledgement of the freed offset. | `UnfreedInputRevealsTheCrashOfAnIdlePrimary` |

For rings, tracking dependencies by byte range would need no limit, but needs a state per range in each transfer.
Waiting only for silent holders fails as soon as another vswitch stands between the gateway and the router.
The hop count costs a ring a few seconds after a double fault. Since MOV-3 and MOV-20, that applies to a ring without
`Port.closes_cycle`, as 0.2.0 stored it. `RoutersThatWaitForEachOtherSkipAfterADoubleFault` runs such a ring, and fails without
the limit (`unlimited_wait_hops.mutation`).

## Changed without a reproduction

- A primary that drains after a transfer kept `HoleState::kAbandoned`, while its successor's records add holes to the shared queue. It could have told the receiver to skip them.
- `find_transmitted_end` could read below a queue that the follower had trimmed. Behind a hole it also hid the loss of relayed bytes.
- A sender's own handoff cancelled the deadline for its receiver's relay, with no fault at all. About 50 runs with different offsets missed the window, because the sender's handoff always came before or after it. The fifth fix removes the call.

## Refuted

| Suspicion | Why it is safe |
|---|---|
| After a granted pre-vote, a candidate still acknowledges the old term. | It has voted for itself, and a later term stops the stream before it votes again. |
| A re-elected author loses its log view when it follows term 0. | It applies the handoff before it handles a vote. |
| Undo meets an output queue that was trimmed above the restored cursor. | A sender trims only what it has released. |
| A holder's queue is undone during a range transfer. | It supplies only what the requester has applied, which is committed. |
| A snapshot chunk survives the undo of its record. | The server sees each undo before the next record is applied. |
| With a gateway down, open holes block the repair after a crash. | Scripted with each gateway and both: the repair commits. |
| A restart in place repeats nonces. | The counter is inherited, and the successor sends nothing until it commits. |

## Open

- A fenced replica of a discarded term supplies its own committed outputs to a later primary. Wrong bytes need a recovery by the neighbors' proof, input in the discarded term, and the survivor's crash before the cleanup. Not scripted.
- During a one-way partition of two sites, a controller fenced the same live survivor three times in 1.4 s, and each fence stopped its repair. Traffic waited for more than 4 s. The cause was not found.
- A second without contact between two gateways during a planned move loses packets with no crash. The manual says so, but a timer decides that loss.
- A router's hole waits for a crashed fixed gateway without limit, and blocks that output port for the other inputs. Not scripted.
- A switch that hosts a slice again has forgotten that slice's replay windows, so replayed offers could reset a session. Not scripted.
- The random runs have no vswitch with three ports. A trial of 600 seeds with two such routers found the fourth fault above. Seven other seeds lost packets, probably at the routers' full queues, for which the checker has no rule.

## Changes to existing tests

| Change | Verdict |
|---|---|
| The simulator compared only final entry counts, no longer the replicas' digests, and `resurrect_deleted_entry` was deleted. | Weaker. Both are restored: the mutation fails 9 of 40 seeds, and the product none of 400. |
| `real_traffic_test` compared the captures only until the crash. | Weaker than the new promise. It now compares through the failover. |
| The lab's fault window lasts until a crashed gateway returns, also after a takeover. | Weaker than the promise, and unchanged. The audit and the simulator end it earlier. |
| `ReachesTheRateOfAFastLinkInFewRoundTrips` allows 42 round trips instead of 32. | A looser limit of speed, not of a promise. [path-congestion.md](path-congestion.md) has the reason. |
| The `failovers` fuzzer edits every message type except `kGateway`. | A gap, unchanged |
| The simulator's liveness no longer forbids deposing a healthy primary, and P1 and P3 are judged from meters and packets. | As strict about the promises. A reconciler test has the check of key distribution. |
| The `messages` fuzzer's step timeout is 10 ms instead of 3; `BulkTraffic` waits 45 ms instead of 35. | The same assertions; neither time is a promise. |
| `Drain` expects 12 or 13 commits instead of 10. | Three moves were added, of which the first may have nothing to do. |
| Standby counts and lower bounds include a machine's loss. | That is the new definition. |
| Seal tests became repair and recovery tests; `liveness_test` became part of `peer_monitor_test`. | The mechanisms are gone. The node and system tests now expect no loss where they allowed some. |

## Not read

Congestion control, MTU discovery, the peer monitor and prober, most of the outbox, the tables below `StateStore`,
`output_recipe.cc`, the function guard, the ports and floating addresses in `src/switch`, `src/reconciler/state`, and
`health.cc` and `stalled_links.cc` in `src/reconciler/membership`. The reconciler's tests were compared by name
only. The simulator's move checker, the lab's delay analysis and the audit's new checkers were not compared.

## Later changes to tests

A second model, which wrote none of these changes, judged them by reading alone. No case below was reproduced.

| Change | Verdict |
|---|---|
| Liveness needs the controllers during a recovery (833f2a8, 2c04b7f). | **Weaker for P3.** One isolated member of three, at any time in the epoch, enables the exemption although a majority remains. The detail `recovering` also appears without a fence, for a doubtful majority. A controller that fences a serving majority and is then cut off therefore passes, and the exemption lasts for the whole stall. It should require that injected faults left no connected majority. |
| The crash of a fenced, unlisted member counts towards a double fault (833f2a8). | As strict: that member holds a copy, and protection has not returned. |
| `free_input_one_hop_on` replaced `edit_input_from_same_machine` (1450364). | As strict: the former scenarios still expect no loss, and one was added. The formerly mutated line now serves only gateways and has no mutation; no simulated gateway shares a machine with a host. |
| Nine faults left the retention model (6a6d529). | As strict: the properties and bounds are the same. Four belonged to removed rules, three to fetching from holders, and one to freeing unsettled members, which a reconciler test covers. `SKIP_COMMITTED_HOLE` is still in the model but never enabled. No run without fetching shows that fetching only saves time. |
| A client forgets its start number (493f40e). | No checker changed, but **the simulated client is safer than the real one (P2).** It forgets only when both gateways have crashed, and the real one when its connections have closed. A deposed stream gateway writes without a lease and repeats its start record on each connection, so after connection resets it can receive frames and deliver old ones. |
| A takeover opens a fault window. | Permitted, but wider than the promise: it also exempts the surviving gateway's ingress backlog, and suspends liveness until the next delivery. Only scripted tests bound the outage. |
| A gateway's impairment during an attachment's move opens a fault window. | **Weaker for P2.** It needs no crash or takeover: 800 ms with any faulty path of either gateway suffices, also for a queued move. The move checker does not compare a committed attachment move with its location (P5). |
| System tests use the default failure timeout (2b02c9f). | Stricter about loss. Slightly weaker for P3 and P5: they wait for the expected primary instead of reading it once, and a restarted controller must show the epoch instead of the primary. |
| The audit uses the default failure timeout, pauses the controllers instead of a backup, and pauses for 8 s instead of 15. | Stricter about loss. 8 s exceeds the armed timeout of 5 s, and the move must still succeed. Slightly weaker for P5: after any election, a move's target may be a backup. |
| `gateway-drain` is exempt from the snapshot mutation; the list of known failures is deleted. | Not weaker: an attachment has no snapshot, and three more tests must pass. |

## Second review: the changes since f674e84

A model that wrote none of them read every change to `src` and `proto`, and scripted its suspicions on the simulator.
It reproduced two stalls, and no loss or duplication. The random runs miss both: their traffic rarely stops, and
no backup falls 128 MiB behind.

| Interleaving | Effect | Fix | Test |
|---|---|---|---|
| A sender whose path was congested loses its last packet, and its receiver moves. It counted the whole tail as relayed, after it had decided that it needs no probe. | The packet waited for the next one, 6 s in the script. | The decision follows `follow_peer()`. | `RepairsTheLastPacketOfAnIdleSender` |
| One backup lags, the other is lost, and there is no spare. The fence waited for a tentative copy, and the lagging switch can become a learner only after the fence. | No traffic until the lost machine returned | A reachable lagging backup ends the wait. | `LaggingBackupGetsTheCopyWhileTheOtherIsLost` |

| Refuted suspicion | Why it is safe |
|---|---|
| A tentative learner keeps records that its primary later undoes. | It counts them as committed, so it refuses the conflicting history. 120 runs lost nothing: the backups returned, with and without controllers, or the primary or learner failed, at 20 instants around the copy. |
| A takeover waits for the source's ingress, which waits for a suspended link whose takeover waits in turn. | The 2 s stall limit would end it. With two backlogs and a crash after both handoffs, the takeovers took 0.09 and 0.94 s. |
| An early pre-vote is withheld for good. | Only for the successor timeout. Votes are unchanged. |
| A merged pin frees input early. | It has the oldest input offset and the newest output end. |
| Input that was relayed before a failed handoff is stale. | It has the same offsets in the same stream, and the fence applies when it is read. |
| An edit's zero padding overwrites the next record. | That byte is the top of a length, which is zero. |
| Compression, group expiry or the link header overruns a buffer. | The worst cases fit: 17 bytes for 16, 32 groups and 255 hashes. Each word's load is checked. |
| A split controller message starts a survivor before its neighbors' fences. | They are inside its own update. |
| `VaesGcm` reads beyond a buffer or repeats a counter. | Its test passes under AddressSanitizer and UndefinedBehaviorSanitizer. The counter has 64 bits instead of 32, which differs only beyond 64 GiB. Nonces and the constant-time tag comparison are shared with the library's path. |

The first two rows were scripted, and the others only read.

Open:

- A busy gateway reads VXLAN every 1.2 ms, so the 100 us before a floating address's handoff no longer guarantee one more read. The tolerated skew is then about 3.9 ms instead of 5. **Under CPU contention it reads every 20 ms, so the source can hand off with unread frames and drop them (P2).** Not scripted, because the simulator has no moderation.
- No simulator run has a CPU-contended switch. Only node tests cover that mode.
- A path's proof is full-size only once in 10 s. If its MTU falls meanwhile, a move commits and relies on MTU discovery.
- The liveness checker reports a stall that it should excuse: two connected backups are cut off from everything else, and the controllers are lost just after the fence (4 of those 120 runs).

| Change to a test | Verdict |
|---|---|
| `--compare-moves` (b06bce5, 5766e59) | It states rule 3, and demands no loss with the same configured queue. **It is insensitive:** 9 to 62 moves allow 1.5 to 6.8 MB, and the peak follows the blocked readers. A target that stalls for 30, 100 or 300 ms fails 0 of 20, 1 of 20 and 4 of 6 seeds. Room for only one move is exceeded in 2 of 100 seeds without any fault, because pauses add up. Added: the mutation `stall_after_handoff`, and `QueuesOnlyWhatArrivesInOneRoundTripPlusThreeMilliseconds`, which a stall of 10 ms fails. |
| Four limits of the `Leadership` tests doubled or tripled (5766e59). | **Weaker.** Three are restored. That of rare stalls stays at 24: 1 of 26 fault schedules gives 16 changes, and the others at most 8. |
| `capture.list_resets` accepts a reset after a FIN. | **Too wide:** it also accepted one that no host had sent. That is reported again. |
| The mutants run with the default delivery timeout. | As strict: each test still requires its mutation's own counter. |
| Liveness excuses a stall only without two connected members (9333ddd). | Stricter, and too strict in the case above |
| The traffic tests' relay waits for a pending connection (9807608). | A fixture's race. No assertion changed. |
| One edit takes 6 + 2 bytes instead of 3 + 8. | As exact, for the new format |
| Takeovers in the simulator's delivery and move checkers, and in the lab | Stricter: they exempt particular packets. The lab now also exempts a takeover from a paused gateway, as the promise does, and then does not compare its drop counters. |
| The `failovers` fuzzer waits 400 ms longer. | The same assertions. The time only lets every message type occur. |
| Three reconciler tests of recovery | They follow the new steps, and each gains an assertion. |
| `free_old_members_early` has a scenario instead of a seed search. | As strict, and deterministic |
| The lab polls over 400 vswitches at 1 ms each instead of every 100 ms. | Weaker for `nightly`, which sees the primaries only every 2 s. Its packet checks are unchanged. |
| `nightly` lost its nice values, and warms up with a larger window. | The same load and checks |
| Node tests read a transient status directly; the dispatcher's poll count; the stream attachment's resume count; the batch policy's slice count | The same properties under new mechanisms |

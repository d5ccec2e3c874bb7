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
The hop count costs a ring a few seconds after a double fault. `RoutersThatWaitForEachOtherSkipAfterADoubleFault`
fails without its limit.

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

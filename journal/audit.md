# The independent audit

The lab's checker and the simulator were written beside the implementation, and may share its
assumptions. `tests/audit` was written from the design, the manual and the API's message definitions.
The source was read only after its first findings. [The second protocol](#the-second-protocol) has the current
set-up, and [run 15](#run-15) the current result. The sections before them concern the first protocol.

## Design

A checker that exempts any loss near any fault exempts everything at one fault per three seconds. This
one exempts a packet only if a fault hit a primary or gateway of its own tenant while it was in flight.
A monitor on each machine logs the faults, so their times are measured. In run 1 it found exactly the
13 crashes, 7 pauses and 23 partitions that were injected.

## Setup

22 virtual machines with 2 to 8 cores, in three sites with round trips of 10, 20 and 30 ms and a
1,500-byte MTU: 5 controllers, 12 hosts, 3 gateways and 2 clients. 13 tenants of four vswitches each
offered 1,000 packets/s each. The failure timeout was the default 30 ms, and runs 1 to 3 preceded TLS.
After each power loss, the next fault waited for protection or for the restarted controller.

| Run | Commit | Faults | Committed moves | Packets | Findings |
|---|---|---|---|---|---|
| 1 | e19a93c | 43 | 4,275 | 2,856,186 | 1, in the checker |
| 2 | f5b35c2 | 212 | 8,881 | 8,170,135 | 12 from three defects, 3 in the checker |
| 3 | 5563391 with 61a9b71 | the same 212 | 7,092 | 7,397,005 | 324 `delayed` |
| 4 | ba8f50c with 61a9b71, TLS on | none | 380 | 193,034 | none, and no loss |
| 5 | 5216e21, TLS on | the same 212 | 7,111 | 8,180,522 | 882 `delayed`; 1 incomplete rollback that the checker exempted |
| Rehearsal | 9710d77 | 73 | 4,823 | 5,433,574 | 9,811 `delayed` |
| 6 | ff942eb | 253 | 9,617 | 13,428,655 | 3 `wrong_location`; 1,070 lost packets that the checker exempted; the end was invalid |
| 7 | 45546aa | the same plans, 252 | 9,085 | 9,593,256 | 1 `wrong_location` |
| 8 | 0aa5636 | 227, new plans | 12,386 | 11,524,748 | none; 1 needless failover that hit no rule |
| 9 | 3a27556 | the same 227 | 9,750 | 10,633,527 | 124,142 `delayed`; 1 `wrong_location`, an error of the checker |
| 10 | cbb08b3 | the same 227 | 12,747 | 11,710,344 | none |

Run 2 had the edge site cut off for 265 s, and six power losses of four controllers at once. No run had
a duplicate, a reordering, a cross-tenant packet or lost state.

## Defects

| Finding | Cause | Fix and test |
|---|---|---|
| 5 reads returned a lower epoch than an earlier read, all with the WAN cut. | A view showed the pending set as soon as the answering replica had seen the handoff. Replicas that could not hear the switches showed the record. | Views show the record. `ViewShowsOnlyTheRecordedReplicaSet` |
| A whole-slice move failed, and left 2 vswitches on neither source nor target. | The target crashed after their commits. The rollback took their failover for a later request. | The rollback looks for such a request. `WholeSliceMovesBackAfterAFailoverFromItsTarget` |
| 90,942 packets of one tenant vanished when the edge site returned, under no drop counter. | A seal from the start of the cut got its quorum from the backups, before the healthy primary had reconnected to that controller. The deposed primary delivered about 35,000 packets of its backlog in 0.7 s, and no more. | After a late quorum, the primary has 3 s to reconnect. `PrimaryThatReturnsJustAfterItsBackupsStaysThePrimary` |

The checker flagged only 5 of the 90,942: those sent after the heal. It exempts the others, because
their primary was cut off from its neighbor. The size of the exempted count revealed the defect, so read
the `packets_lost_in_*` counts as well as the verdict. The fix avoids that failover. Two causes of a
deposed but reachable primary stopping before the end of its backlog were later
[reproduced and fixed](receiver-decides-skips.md#how-long-to-wait), and skips are now counted.

Run 3 had none of these findings, and its edge client lost 22 packets to partitions in place of 86,399.
That tenant had no seal pending 2 s into the cut, so only the unit test shows the third fix.

**Open.** In run 3, 324 packets of the tenant that crossed the edge cut exceeded the checker's limit of
2 s. The five examined were sent 0.2 s after the heal and took 2.6 s. They probably waited behind the
backlog of about 120,000 packets, which drained at 53,000 packets/s in run 2. The limit was left as it
is. Run 5 reported them again, and its record confirms the backlog.

**Open.** While the fixes were tested on a machine with a load average of about 450,
`SplitBrainTest.PrimaryAndOneControllerAreCutOffWhileGatewaysReachThem/5` failed once, with one flow's
meter count different from what was sent. The cause is unknown.

## Run 5

The plans, seeds, limits and checker were those of run 3, and it ran once. It lost 10,615 packets in
gateway restarts, 664 in crashes, 553 in pauses and 2,098 in partitions. Commits 531ef23 and c468afa came
later.

**Backlog explains all 882 `delayed` findings.** Times are from the end of the 247 s edge partition.

| | From the inside | From the outside |
|---|---|---|
| Packets sent before the end and delivered after it | 116,421 | 118,344 |
| Their steady delivery, at about 39,000 packets/s, with no gap over 0.1 s | 0.63 to 3.67 s | 0.62 to 3.72 s |
| `delayed` findings | 428 | 454 |
| Their arrival | 3.67 s | 3.72 to 3.73 s |

All 882 belong to the tenant that crossed the partition. They were sent from 0.23 to 1.73 s, took 2.0 to
3.5 s, and arrived in order within 11 ms of the backlog's last packet. Why steady delivery took 0.6 s to
start was not examined. The run still fails the rule: queues that hold four minutes of traffic do not
drain in 2 s at this rate.

**A rollback does not return to a cordoned source.** A whole-slice move was cancelled after its firewall
had committed, while a drain had cordoned the source. The operation ended as cancelled, with "firewall
could not move back", and the firewall stayed on the target. The manual did not state this exception, and
now does. The checker exempted it; the review below found it. [Since fixed](rollback-and-drain.md).

## Runs 6 and 7

These and their rehearsal used the tightened checker, the faster client and new plans, since the former
scripts were lost. The machines had 4 cores, and the clients 8. Each ran once.

Four plans each drew a fault about every 2 s from 25 kinds: partitions of 1 s (a host in either or both
directions, a controller, a gateway, a site), pauses, and power losses. Between the second and the third, the
edge site was cut off for 249 s, with 46 pauses and power losses in the other sites. Ten seconds without
a fault followed. The counts in the table are the monitors'.

| Backlog after the edge partition | Last packet of each direction | Worst delay of a later packet |
|---|---|---|
| Rehearsal | 1.63, 2.32 s | 2.16 s |
| Run 6 | 1.36, 1.53 s | 1.37 s |
| Run 7 | 2.04, 2.10 s | 1.95 s |

Three transfers of the same bytes over plain TCP, on the same paths, took 1.4 to 1.9 s. The rule is thus
near the network's limit, and the runs' differences are probably not due to the commits. In the rehearsal one
direction slowed to a third for a second, with no move or seal.

| Run | Finding | Cause | State |
|---|---|---|---|
| 6 | 3 vswitches were not rolled back after a cancelled whole-slice move. The single-machine audit found the same on 5d00f89. | A drain's move of the same vswitch suppressed the rollback ([planned-operations.md](planned-operations.md)). | Fixed in 45546aa; none in run 7. |
| 6 | 1,070 packets of the backlog were lost. | 0.13 s after the heal, a switch suspected the primary that was receiving the backlog, and a backup took over. A busy link has no output copies. The burst probably delayed the probes. | None in runs 8 to 10. |
| 7 | A vswitch was not on its source after an aborted move. | The target had heard nothing for 1 s. 0.14 s after that, its suspicion of the source caused a seal, and 60 ms later a backup replaced the source, which had no fault. Why the source's answer did not count is not established. Nothing was lost. | [Fixed](evidence-for-a-failover.md); none in runs 9 and 10. |

The checker exempted the 1,070 packets: a monitor logged a silence of 0.4 s between the gateway and the
new primary, which nobody had injected. A monitor cannot tell a partition from congestion that the product
causes, so compare `packets_lost_in_silence` with the injected faults.

The finding of run 7 is on the border of its rule. The source was cut off from the move's target, which served the
slice during the operation, but the checker counts only the switches in the next read. It was left
unchanged, since the failover was needless and followed the partition.

**The end of run 6 was invalid, through an error in the fault scripts.** They restored a controller's old
disk without `sync`. The next power loss, 8 s later, truncated every restored file to zero bytes; the files that
the controller had written were intact. It refused the unreadable `cluster.json`, although a newer member
directory was valid, and the store waited for it. Traffic continued for the five minutes until the run was
killed. That left 6 `operation_unfinished`, 453 `lost` packets in flight, and no flow listing (543,547
`entry_missing`). Run 7 adds the `sync`, a change that was reviewed separately, and passed the same step.

## From run 8

The scripts were lost again, and were rebuilt from this file. The layout and the faults are now in
`tests/audit`. This file did not record the machines' sites, the tenants' targets or the 25 kinds of fault, so
they were chosen anew to match the counts above. Every run uses the same 227 faults, and ran once. The edge
partition lasts about 260 s, because the restarts within it wait for recovery. The injector's record was
transcribed from its step times; the rule `injection_unobserved` checks it against the monitors.

| Gap in the checker | Now |
|---|---|
| A silence or stall that a monitor logged exempted a loss, a delay or a location. | Only the part that an injected fault explains. Run 8 had a silence of 0.55 s that nobody injected. |
| UDP only | One flow in four is TCP, at the same packet rate, with a window of 8 KiB so that stale firewall state drops packets. |
| The `queue_full` counter exempted losses. | No exemption: the queues hold 30 minutes of this traffic. |
| A gateway's crash exempted a packet that had been stalled long before. | Its wait until the crash counts as a delay. |
| Each client's reads were compared only with each other. | With every client's, so both sides of a partition must agree. |
| A program that crashed by itself went unnoticed. | `program_exited` |
| No fault fell between a handoff and its record for long enough. | A second local audit pauses the new replicas there. |

| Run | Backlog | Its last packet in each direction | Seals that kept a healthy primary | Needless failovers | Lost in gateway restarts | Otherwise lost |
|---|---|---|---|---|---|---|
| 8 | 243,454 | 1.54, 1.74 s | 175 | 1 | 12,658 | 18 |
| 9 | 246,469 | 3.07, 3.22 s | 138 | 0 | 12,645 | 30 |
| 10 | 246,868 | 1.21, 1.73 s | 72 | 0 | 12,914 | 32 |

**Run 8** had the product of run 7, and passed by chance: a backup replaced a primary that had restarted 1.5 s
earlier and was healthy, at a moment when no operation's outcome was being read. A first analysis counted ten more
such failovers; they were needless seals of armed moves, which then committed.

**The other losses** were on light links, whose outputs normally have copies.

- 14 packets in run 8, 30 in run 9 and 32 in run 10 were sent within 60 ms of the start of the edge partition, by the
  tenant that crosses it. Its primaries outside the edge site could not deliver them. Their hosts then crashed in turn, and
  a new replica has no copies from before it joined. This follows from the placements; the packets were not traced.
- 4 packets in run 8 were lost with an isolated primary. The source suggested that a replica that joins an idle
  link makes no copies while moves follow within a second; 52f7b37 fixes that.

**Run 9's backlog** crossed the WAN four times, with three vswitches on one host, which thus received and sent
140 MB. Traffic stood for 0.45 s while a seal from the start of the partition completed, and then a drain put one
vswitch's backups across the WAN. The same backlog was then timed without the long partition, on 51b1606 and
under the audit's other load:

| Placement | Time to deliver it |
|---|---|
| Four crossings, four hosts | 1.28 to 1.62 s |
| Two crossings, one host | 1.47 to 2.18 s |
| As in run 9 | 1.74 to 2.12 s |
| The same with `--mtu 1500` | 1.58 to 2.36 s |
| The same with backups across the WAN, over six variants of the sender | 1.88 to 2.72 s |
| Plain TCP, relayed over the hops of run 9 | 1.74 to 2.06 s |

One virtual machine's network saturates at 80 to 90 MB/s in each direction. For such a placement the limit of 2 s is
therefore also the network's.

**Open.** Run 10 does not show that this is fixed. Its backlog also crossed the WAN four times, but no host carried more
than two vswitches, and delivery never paused for its pending seal. A rule that discounts the time of a fast drain was
proposed and rejected as weaker, so the limit and the workload are unchanged, and run 9's placement would probably fail again.

The two open findings of runs 6 and 7 did not recur after the changes in
[evidence-for-a-failover.md](evidence-for-a-failover.md). In run 10, each tenant's losses in a gateway restart were sent
within 0.25 to 0.67 s, starting at the power loss.

## Errors of the checker

Each was corrected with a test that the rule still fails without the cause, and the same record was
checked again.

| Finding | Cause | Correction |
|---|---|---|
| Run 1: a vswitch was not on its move's target. | The other client's drain had moved it on. | The checker reads the other clients' drains. |
| Run 2: the same, twice. | The target could receive but not send, and failed over. Only the receiving side of a partition was matched. | Both sides are matched. |
| Run 2: a drained machine was still named as a backup. | It had restarted, so the replica was gone; the record was replaced 0.4 s later. | A replica that crashed after its epoch was seen does not count. |
| Run 9: a vswitch was not on the source of a move that never started. | The controller stored the request and lost power. A drain moved the vswitch 0.2 s later, and the retry returned the operation after 6 s. | An operation begins with the first request for its key. This was reviewed separately before it was applied. |

### Review of the first three corrections

Each has a valid cause, and none changes the rules for duplicates, reordering, isolation or state. Each
exempts more than its cause requires, as a modified record showed. The checker was tightened after run 5.

| Correction | Modified record that passes | Sufficient condition |
|---|---|---|
| Other clients' drains | A wrong location, with a concurrent move that aborted or had another target. The client's own operations were already treated so. | The other move committed, to the observed switch. |
| Both sides of a partition | A wrong location, 10 s after only the client stopped hearing the expected switch. Before the correction, any silence that the switch itself logged was already enough. | The expected switch is cut off from a replica during the operation. |
| Crashed replica | A drain succeeds with a live replica left, and the machine crashes before the next read. | The crash precedes the drain's success. |

The first correction also adds the drains' sources and targets to the switches whose faults exempt a loss.

The second matters most: in run 5, a fault would have exempted 5,558 of 7,637 outcomes. Only 69 differed
from the expected location, and a separate script checked those against narrower conditions:

| Outcomes | Cause |
|---|---|
| 24 | A concurrent move committed to the observed switch. |
| 25 | The expected switch crashed or paused, between 0.5 s before the operation and the read. |
| 19 | It was cut off from the observed switch in that interval. |
| 1 | None of these: the rollback to a cordoned source. |

The third exemption was used once, for a crash that preceded the drain's success.

## The tightened checker

The promises and the manual were compared with the rules again. Besides the three exemptions above, five
others allowed more than any document does. Each row has a test that the former checker accepted.

| Former exemption | Now |
|---|---|
| A wrong location, with any concurrent operation | A later move committed to the observed switch. |
| A wrong location, within 12 s of any silence that involved the expected switch | The silence is with a switch of the slice, from 0.5 s before the operation. A rollback to a cordoned source has no exemption, since e93612a makes it succeed. |
| A replica on a drained machine that crashed before the next read | The crash precedes the drain's success. |
| Any loss while a primary was cut off | The packet was in flight when the fault began, or `queue_full` counts it. |
| Loss at any pause or partition of a primary | Another switch took over. |
| Loss of a backlog, at the crash of a primary beyond the partition | The packet can have reached that primary. The monitor now remembers silences across its own crash. |
| Any switch in an answer within 2 s was a primary, also in a reread of an old operation. | Moves count for their own duration, and a target only once it was armed. |
| Any delay that overlapped any fault | The fault covers all but 2 s at a stretch. This also applies to the wait of a packet that a later fault drops. |

The last row came from a broken build: a stalled link held about 24,000 packets, and later partitions
exempted them as in flight.

The rules were tried in 22 network namespaces on one machine, joined by TUN devices with the same delays
and MTU. The failure timeout was 200 ms, because the load average was 50 to 200.

| Commit | Faults | Committed moves | Packets | Findings |
|---|---|---|---|---|
| 46497b1 | 49 | 1,779 | 1,838,190 | 3 `lost` |
| abbbc41 | 86 | 2,485 | 2,890,361 | none, and no loss outside gateway restarts |

The three packets were the last outputs of a healthy primary. A sender that had been cut off was still
recorded as suspecting it 0.47 s after the heal. The backups were in the controller's site, and made a
quorum before the primary's answer could cross 10 ms, since a suspected member had only 3 ms.

## The backlog's rate was the client's

The client verified each frame before it read the next, at 120,000 to 210,000 frames/s on an idle
socket, for both directions together. It now records the arrival time first and verifies later.

The test was one tenant across a 20 ms round trip, with a backlog of 240,000 packets (70 MB), on 46497b1.
Runs alternated.

| Client | Last packet after the heal | Packets/s in each direction | Worst delay of a later packet |
|---|---|---|---|
| Former | 3.09, 2.24, 3.62 s | 34,000 to 62,000 | 2.95, 2.09, 3.48 s |
| Present | 1.75, 0.88, 1.55 s | 72,000 to 155,000 | 1.60, 0.73, 1.41 s |

The workload and the limit are unchanged. The rest is the product's ramp-up: the first tenth of the backlog
took up to 0.9 s.

## Review of the meters' timeout

Commit c0996cf raised the meters' timeout in three scenarios from 60 to 3,600 s, after a run with 1,726
wrong entries ([fault-injection.md](fault-injection.md)). **The test was wrong, and its comparison is as
strict as before.** The lab sends nothing while it compares, and a meter must drop an idle entry.

A scaled scenario with 20,000 flows and no fault showed it. Only the lab was paused, as the comparison began:

| Timeout | Pause | Entries compared | Wrong or missing |
|---|---|---|---|
| 6 s | none | 21,024 | 0 |
| 6 s | 8.8 s | 0 | 20,000 |
| 3,600 s | none | 21,024 | 0 |
| 3,600 s | 8.8 s | 21,024 | 0 |

- Entries of old short flows cannot hide missing ones: the lab counts only flows that it still tracks.
- The faults, rates, seeds and exact equality are unchanged.
- Meter entries no longer expire in these scenarios, and one that expired early might go unnoticed.
  The firewall in the same vswitch still has 60 s, and uses the same table code.
- The failed run's logs are gone. Expiry is sufficient to explain it, but is not proven to be its cause.

## Broken builds

One run for each one-line fault in 39ade3e, with the tightened checker. The second setup has four tenants
in 12 namespaces, backups 20 ms from their primaries, 12 silent crashes and 12 partitions.

| Fault | On loopback | With delay |
|---|---|---|
| None | No finding | No finding |
| A snapshot omits slot 200. | 168 `translation_changed`, 140 `lost`, 48 `meter`, 23 `entry_missing`, 1 `port_shared` | Not run |
| A snapshot chunk overwrites a newer log record. | 12 `meter` | Not run |
| Packets are released before their commit. | Missed | 4,631 `lost`, 8,270 `delayed` |
| An armed move aborts without the source's answer. | Missed | 1,136 `lost`, 98 `state_lost` |
| A recovery ignores the pending set. | Missed | Missed |

The early release showed as a stalled link, not as changed state. The last fault needs the loss of the
source between the handoff and its record; the simulator and the model cover it.

With the checker of run 8, on e9b551c and one machine, each fault was run once under the scenario that can expose it.
The unchanged build had no finding in any of these scenarios.

| Fault | Scenario | Findings |
|---|---|---|
| A snapshot omits slot 200. | Moves and crashes | 166 `lost`, 165 `translation_changed`, 54 `meter`, 28 `entry_missing`, 8 `corrupt` |
| A snapshot chunk overwrites a newer log record. | The same | 12 `meter` |
| The firewall does not log the advance of a TCP window. | The same | 736 `lost` |
| A recovery ignores the pending set. | The new replicas pause after a handoff. | 14,145 `lost`, 454 `meter`, 26 `entry_missing` |
| Packets are released before their commit. | A primary is cut off from its backups for 50 ms, and crashes. | 4,292 `lost`, 3 `translation_changed`, 1 `meter` |
| An armed move aborts without the source's answer. | A move is cancelled after its handoff, while no report reaches a controller. | 1,160 `lost`, 228 `meter`, 10 `entry_missing` |

The first two scenarios are `test_audit.py`. The other two add `ip rule ... blackhole` in a network namespace; the
second scenario missed the early abort. In a first attempt, the ignored pending set failed an assertion about the move before
the checker ran, so the test now checks the record first.

The audit with moves and crashes also passed with 0aa5636 on half of the switches and controllers, and 852fa6e on the
others, as in a rolling upgrade.

## The second protocol

Runs 1 to 10 had only light links, exempted the packets inside a failed primary, and aimed no fault. Their injector
was not kept. [tests/audit](../tests/audit/README.md) now has it, and lists the promises and what is not audited.

26 virtual machines with 2 to 8 cores, the same three sites and default settings: 5 controllers, 14 hosts, 5 gateways and 2 clients,
one of which also runs the gateway for TAP and VXLAN. Their network is a tunnel with round trips of 1 to 3 ms inside a site, and their speeds
vary, so the delays are no benchmark. Twelve tenants sent about 52,000 packets/s, four of them 10,000 each, which is far below
the benchmarks' rates. Three rounds with seed 1 inject 141 faults in 452 s. In addition, one controller's disk was limited to 20 operations/s
for 60 s, and every controller's to 100 for 20 s. A crash is a SIGKILL behind a partition, so unsynchronized writes survive it.

| Run | Commit | Packets | Committed moves of a primary | Lost, before exemptions | Findings |
|---|---|---|---|---|---|
| Rehearsal, no fault | d5fc2f8 | 2.3M | 485 | Not valid | A 30 MB copy took 51 s over 10 ms. |
| 11 | d5fc2f8 | 25,113,621 | 3,404 | 24,887 | 271 `lost`, 35 `primaries_differ`, 6 `replica_sets_differ`; not valid: 352,666 `delayed`, 11 `injection_unobserved` |
| 12 | eedd03b | 25,195,430 | 3,992 | 25,073 | 2,796 `lost`, 97,569 `delayed`, 272 `primaries_differ`, 608 `replica_sets_differ` |
| 13 | f3354ce | 25,407,284 | 3,992 | 20,027 | 6,695 `delayed`, 133 `replica_sets_differ`, 1 `wrong_location` |

Each ran once, and runs 11 to 13 had the same workload, seed and checker. The equal move counts are a coincidence. The audit had two errors of its own. In the
rehearsal, the VXLAN client accepted only one source port, and received nothing. In run 11, the injector paused each impaired host and
did not resume it, which took that run outside the fault model.

### Runs 11 and 12

| Finding | Evidence | In run 13 |
|---|---|---|
| A standby replaced a healthy gateway just after a partition of the primary healed. | 18,606 and 271 packets in run 11, and 7,663 and 3,084 in run 12. The checker exempted all but the 271, since the gateway had been cut off from the primary. The raw losses showed them. | None |
| Reads showed a survivor under the former epoch and term. | Two primaries for one term | None; but see the backups below |
| A double fault or a site's partition of 1.5 s stopped a slice for up to 13 s. | The fence came first, and one faulty learner then aborted each repair. | Up to 7 s |
| A gateway's machine stalled for 0.17 s by itself, and a standby took over. | The 2,796 `lost`. The manual allows this; the checker exempts only injected faults. | No such stall |

### Run 13

It also had 105 moves of attachments, 117 drains, 10 consolidations, 10 spreads and 1,211 live updates. Every loss belongs to a takeover:
2,582 packets after a gateway's crash, 3,665 after a pause, and 2,518, 3,609 and 7,653 after partitions. Most tenants lost about 0.1 s of
traffic, but three times a tenant with replicas in other sites lost about 0.6 s. No run had a duplicate, a reordering, a cross-tenant packet
or lost state. The worst delay from one host's fault was 1.2 s, under a limit of 20 Mbit/s; from one host's crash it was 146 ms.

| Finding | Evidence |
|---|---|
| `wrong_location` (P5) | The target of a whole-slice move paused for 3 s after three commits. Each rollback kept it as a backup and therefore aborted, so a vswitch stayed on a third switch. The operation reported this. |
| `replica_sets_differ` (P3) | Four times, a survivor's list of backups lost a member without a new epoch, while the vswitch was unavailable. The primary was the same in every read. |
| `delayed` | 7.1 s after a site's partition of 1.5 s: the former primary "fell behind" the survivor's log, and a copy over the WAN took 4 s. 3.9 s after a crash with a second host's partition of 0.6 s, also for copies. |

Aiming through the API is weak: only 6 of the 21 faults that waited for an armed move saw one within 1 s. With about ten moves per second,
37 faults nevertheless began between the arming and the end of a move that included their machine. The 21 second faults
follow the first by 11 to 60 ms. Which step of an election each one hit was not observed.

The unit tests reject a modified record for each rule. The broken builds were not repeated for this protocol.

## Runs 14 and 15

The layout, the seed and the 141 faults are those of run 13, on machines with 4 cores and clients with 8. The schedule gained 23 faults, for 522 s in all:
the two disk limits, a host that is stopped for 8 ms of every 10, 12 faults 0 to 40 ms after the arming of a move that the injector requests, and four
pairs whose second fault is timed for the repair. Before run 14 the checker became stricter. A takeover exempts losses only if the
fault was the gateway's own and the API counted it, which would have rejected the needless takeovers of runs 11 and 12. A drained gateway must hold
no attachment, and `site_diversity` must span two sites. No rule changed afterwards.

| Run | Commit | Packets | Committed moves of a primary | Lost, before exemptions | Findings |
|---|---|---|---|---|---|
| Rehearsal, the new faults of hosts only | 48f7e72 | 2,539,441 | 1,056 | 0 | None. One client's machine stalled often, and was replaced. |
| 14 | 0effc5e | 27,428,484 | 5,515 | 11,068 | 678 `lost`, 6,976 `delayed`, 1 `wrong_location` |
| Gateway stress 1 | b5ed6d5 | 8,296,867 | 3,004 | 322,840 | 39,264 `lost` |
| Gateway stress 2 | With the change of b0f7ed5 | 8,002,773 | 2,900 | 240,064 | 3,295 `lost` |
| 15 | b0f7ed5 | 28,574,953 | 6,644 | 15,357 | None |

Each ran once. The fixes b5ed6d5 and b0f7ed5 were written as part of the audit, so run 15 is not independent of those two.

### Run 14

None of run 13's findings recurred.

| Finding | Evidence and cause | Outcome |
|---|---|---|
| A planned move of attachments lost 678 packets (P2). | A drain returned them to a deposed gateway 0.5 s after its partition had healed. The client had closed that connection, but the gateway still counted it, probably because the FIN waited in TCP's backoff. Only egress was lost, and only where the start record came late. | b5ed6d5: a connection counts only once its stop record is answered. |
| One host at 20 Mbit/s delayed a busy tenant by 2.7 s. | Its firewall left the host after 0.4 s, but two adjacent primaries stayed. Each counted the other as a neighbor that no backup reaches well. | 6a2c0df. The same fault cost 0.62 s in run 15, with other placements. |
| `wrong_location` | A vswitch committed to a host at 20 Mbit/s and failed over from it. A repair removed the host before the whole-slice move had ended. | No defect: the rule exempts a target's crash, pause or partition, but no impairment. It is unchanged. |

A stall of 12 s after one crash in the isolated site looked like a fourth finding, which the checker had exempted. That vswitch had a backup
outside the site, so it had lost two members. The client had an error too: VXLAN now reorders different flows, and it waited 180 s for a
last frame that had already arrived.

### The gateway stress

The schedule has nine faults of gateways, and only one of them exposed the lost packets. A temporary variant therefore injected
70 crashes, pauses and partitions of gateways, each for 1 s and one every 2 s, while each client drained a gateway 0.2 s after the last drain. It committed about 1,000 moves of attachments
in 170 s.

It found a second defect. A cordon removes a standby from the members, and that update could reach a gateway that had meanwhile taken over or
accepted a handoff. The gateway closed the port, and the controller never recorded its view. A tenant lost up to 2 s of traffic. With b0f7ed5 the gateway ignores a removal from an
earlier view, and the controller reads every allowed gateway's status. `StandbyThatTakesOverBeforeItLearnsOfItsCordonStaysActive` reproduces it.

The 3,295 packets of the second stress were examined for three of that client's five tenants, and by their first examples for the other two. They belong to one partition of a move's target, after which
the source took over. The manual allows this loss, but the checker opens a window only for the gateway that the client uses. The rule is unchanged, so
that verdict is not clean.

**Open**, from the source and not reproduced: a drain lists only the recorded attachments as blockers, so it may report such a gateway as safe to stop
before the controller has seen its takeover.

### Run 15

It also had 115 moves of attachments, 158 drains, 11 consolidations, 11 spreads and 1,500 live updates. Every loss belongs to a takeover: 8,120 packets after a gateway's crash,
3,306 after a pause and 3,931 after a partition.

| Fault | Worst delay |
|---|---|
| One host's crash | 0.28 s |
| Any other fault of one host | 0.64 s |
| Two hosts, for up to 1.5 s | 1.6 s |
| A gateway's partition of 1 s | 1.8 s, without a loss |
| A site's partition of 1.5 s | 2.4 s |
| A site's isolation of 20 s | 20.1 s, only for the tenant that crossed it |

Requesting the move improved the aim: 10 of those 12 faults saw it armed, against 12 of the 21 that only wait. 49 faults began between the arming and the end of a move that
included their machine. Which step of a handoff or an election each one hit was still not observed.

## A connection to a dying gateway

One local audit flagged 84 lost packets of one tenant, from side 0. Its records were not kept, and a repetition timed out, so the cause is unconfirmed. The probable one is that the client
reconnected while the gateway was being killed, which ended the fault window at once. In a separate experiment, 85 of 150 connections to a process under SIGKILL succeeded after its
first connection had closed. A connection to a tenant's only gateway now counts from that gateway's restart.

## The gateway stress on one machine

`tests/audit/gateway_stress.py` repeats the 70 faults with one client, five tenants and two gateways in network namespaces. The checker is unchanged.
The machine was shared, with load averages of up to 100 on 32 cores.

| Build | Seed | Packets | Committed moves of attachments | Lost, before exemptions | Findings |
|---|---|---|---|---|---|
| a5a48f8 | 1 | 673,329 | 248 | 52,030 | None |
| With the fixes of GW-14 and GW-15 | 1 | 646,719 | 286 | 45,244 | 760 `lost`: [GW-42](bugs/GW-42-takeover-waits-for-removed-standby.md) |
| With that of GW-42 too | 1 | 675,214 | 278 | 40,696 | None |
| The same, at a later commit | 2 | 682,013 | 306 | 47,453 | None |

It is weaker than the original: the first run missed GW-14. The kernel had no netem, so the gateways have no added delay and a fault rarely hits a handoff.

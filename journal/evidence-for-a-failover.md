# The evidence for a failover

## Problem

The [audit](audit.md#runs-6-and-7) saw healthy primaries replaced just after a partition had healed, once
with a loss of 1,070 packets. `wan-move` lost 4,260 in the same way on overloaded cores. One switch's
suspicion, of any age, both caused the seal and cut the wait for the primary's answer to 3 ms and an
estimated round trip. The backups often won that race.

| Reproduction on the former policy | Result |
|---|---|
| The simulator, with stale suspicions and TCP's backoff as new faults | 18 of 80 seeds depose a primary that runs and reaches a backup. |
| Real processes behind an emulated WAN; the gateway is cut off for 1 s, three times | Both neighbors of the gateway are sealed about 0.6 s after the first heal, when TCP retransmits its report. |
| Real processes at 300,000 packets/s; `ptrace` stops the primary's packet thread for 200 ms | A backup takes over and 19 packets are lost, in both of two runs. |

A rehearsal of the audit on the former policy had one such failover and over 180 needless seals. In 8 of 11 that were
examined, the reporter had been cut off and its report arrived 0.5 to 0.9 s after the heal. The first guess for run 6, that the backlog delayed the probes, was
not reproduced: every seal that we saw in a drain came from a late report. Why the source's answer was late in
run 7 remains unknown, but 3 ms no longer decides.

## Decision

A suspicion only raises the question. Deposing takes evidence that is first-hand and newer than the seal.

| Change | What it excludes |
|---|---|
| Sealed backups probe the primary and report it as unresponsive. All must agree, or the wait is 1 s. | Stale suspicions, a reporter that is itself cut off, and a primary whose control connection is slow. |
| The controller probes a suspect's control thread. An answer postpones the failover by 500 ms. | A stall of the packet thread alone. A hung one is still replaced. |
| A peer whose frames arrive is suspected after 300 ms instead of 30. | A queue before the primary. |
| Reports carry the switch's clock, and a suspicion in a late one must last 500 ms. A lone reporter needs the backups or an unanswered probe. | Most needless seals, each of which pauses traffic and restarts a copy. |

A primary that a sender suspects and that does not answer the controller gets 200 ms, although its backups
hear it. Two special cases of the wait are gone: the estimate of the answer's lag from the sites' round trip, and the
3 ms for a suspected primary. The 1 s exceeds the 0.5 s after which the replicas' [vote](seal-vote.md) resumes a
primary that no controller hears.

The backups' evidence would add a failure timeout to every failover if it began at the seal. So a switch
now also probes a peer whose steady stream of frames stops, and a busy primary's backups finish within about 1 ms
of its senders.

## Results

| | Before | After |
|---|---|---|
| Simulator: seeds that fail the liveness check | 18 of 80 | 0 of 1,640, on five successive versions |
| Simulator: healthy primaries deposed, also after the wait or at 8% loss | 72 | 9 |
| Cut gateway: vswitches sealed | 2 | 0 |
| Stopped packet thread: packets lost | 19, 19 | 0, 0 |

`split-brain` passed with an outage median of 129 ms and a maximum of 670 ms. `move-storm` with 2,000 moves had no
seal and no loss, and `pauses` with 80 pauses no loss.

The failover's gain is the 3 ms that a lost primary is no longer awaited. It was not measured on an idle machine.
On shared cores at 300,000 packets/s, the median outage of the first version was 57, 70, 54 and 55 ms, and that of the former
policy 55 ms in one run. A trace showed 30 ms of detection, 3 to 8 ms for each transaction, and 3 to 28 ms from the first commit
to the first delivery.

## Partial partitions

The review ran 24 partial and one-way partitions of 7 s, and three kinds never recovered.

| Partition | Cause | Change | Worst delay now |
|---|---|---|---|
| No switch receives from the primary. The former policy failed too, in one run of three. | It answered the seal first and was kept. Its uncommitted log became the base, which no backup could reach. | The recovery waits for the backups, and deposes it if they still find it unresponsive after 200 ms. | 0.3 s |
| It receives nothing from senders and controllers. | It suspected the sender first, and a mutual suspicion caused no seal. | That holds only while it answers probes. | 0.8 s |
| It loses one sender and one controller. | That controller sealed again and again, which aborted the move to a backup. | No such seal during that move, or within 3.5 s of the last. | 3.7 s |

All 24 then recovered without loss in one run. A primary that is cut off from the other hosts alone takes 2 to 4 s, as before.
In the review's reruns, that case stayed down for the whole partition once in six, and so did one with 80% loss. The
likely cause is a seal that keeps the primary before all backups suspect it. With one backup, a primary that receives nothing from
senders and controllers is never replaced, because the vote ends the 2 s wait. These remain open.

`ci/partial-partitions.yaml` keeps seven cases. Its first version ran at 2,000 packets/s and lost 170 to 1,502 packets in three
runs of three, when the primary could receive from the gateways but not send to them. It kept committing for about 0.75 s, probably
beyond the 256 KiB that backups copy, and was then skipped as lost. The scenario was then lowered to 400 packets/s, which hid the loss. It is back at 2,000.

The deposed primary still held those packets and reached its successor, but nothing told it to step down, and the receiver waited only
1.5 ms. A new primary whose predecessor has just answered a probe now sends it redirects and announces the 2 s wait; the existing detour does the rest.
Before, one more run lost 755 packets outside the fault windows. After, 27 runs at 2,000 packets/s and 4 at 20,000 lost none there. Inside them, the
latter lost 11 to 16. Copying more than 256 KiB was rejected: it covers only light links, and released backups refuse such a record.

## Costs

- Below about 1,000 packets/s the backups may start probing only at the seal, which adds a failure timeout. This
  was measured in virtual time only.
- A primary that sends but cannot receive is replaced after 300 ms instead of 30.
- One that reaches only its backups is replaced after 200 ms more. The outage was 305, 331 and 840 ms on a loaded
  machine, and 71 ms on the former policy.
- A seal that waited in the store through a long partition still stops a healthy vswitch when it arrives, until the primary
  reconnects or the vote ends. That took 0.4 s in a rehearsal of the audit. An earlier vote would race with the 200 ms.
- A pause of the whole process or machine still equals its loss. Nothing can answer for it.

## What failed or was rejected

- **The first version never replaced a primary that reached only its backups.** The vote resumed it before the
  wait of 1 s ended, for ever. A review found that; the fake switches never vote, and every simulated fault ends by
  itself. `FailoverTest.PrimaryThatReachesOnlyItsBackupsIsReplaced` covers it. The same review measured failovers
  of 1 s with switches of the former release, which now count by suspicion as before.
- **Confirming by the probe alone** still sealed in the emulated WAN: the primary's answer took more than 3 ms. A
  learned round trip did not help either, since the first probe has none. The report's age needs no round trip.
- **Counting a withdrawn suspicion as a sign of life** in the recovery delayed a real failover that followed a
  backup's stall. An existing test caught it. It now only postpones a seal that the backups do not confirm.
- **Busy loops on two cores** did not reproduce the overload of `wan-move`. They starved the traffic generator, and
  neither build changed its primary. That run was not repeated.
- **Using the backups' suspicion lists as their answer** needs no new field, but a list is up to 50 ms stale
  once probes back off, and restarting it would reset the timers of the isolation rules. Not built.
- **A second socket for probes** would leave the network's queue shared, and needs a second port. Not built.
- **Sealing after 25 ms**, to overlap the first transaction with the backups' timeout, would gain about 4 ms
  and seal for more stalls. Not built.
- **A longer skip wait for every deposed primary** costs each real failover as much. A primary with any sign of
  life now keeps sending its outputs through the wait of 1 s instead.

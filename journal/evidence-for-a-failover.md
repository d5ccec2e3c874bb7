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

A rehearsal of the audit on the former policy had 11 such failovers. In 8, the reporter had been cut off and its
report arrived 0.5 to 0.9 s after the heal. The first guess for run 6, that the backlog delayed the probes, was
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
| Simulator: seeds that fail the liveness check | 18 of 80 | 0 of 1,160, on four successive versions |
| Simulator: healthy primaries deposed, also after the wait or at 8% loss | 72 | 7 |
| Cut gateway: vswitches sealed | 2 | 0 |
| Stopped packet thread: packets lost | 19, 19 | 0, 0 |

`split-brain` passed with an outage median of 129 ms and a maximum of 670 ms. `move-storm` with 2,000 moves had no
seal and no loss, and `pauses` with 80 pauses no loss.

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

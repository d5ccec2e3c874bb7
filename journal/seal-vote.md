# The vote after a seal

## Problem

P3 says that traffic keeps flowing without a majority of the controllers. In one `split-brain` run, a
266 ms stall made a gateway suspect a healthy primary, and two controllers were paused between the
seal and the second transaction. The slice passed no traffic for 123 s ([fault-injection.md](fault-injection.md)).
The simulator hid this: its 2 s delay bound exempted every slice with a seal.

A sealed replica cannot simply resume. Its answer is a promise, and a controller may already have
recorded another primary on the strength of it.

## Options

Only the last was built. The others were rejected on paper, for the reason given.

| Option | Verdict |
|---|---|
| Replicas refuse a seal while the primary commits. | Narrows the window and misses the observed case, in which the primary really was stalled when the backups answered. |
| Reserve a fallback epoch, resume with the consent of the primary and one backup, and record the new set as before. | Unsafe. The silent backup may be the recorded primary, and a repair can give it a new backup without the other two. The record also frees the members that it leaves out, and one of them may be the fallback's primary. |
| The same with every replica's consent. | Still frees those members, and the record has forgotten the old set that it would have to return to. |
| Two-phase commit led by the primary, with attempts and aborts. | Needs attempt numbers, and gains nothing over one vote per replica. |
| **The second transaction only proposes, and the replicas vote.** | Chosen. |

## Decision

Each replica casts one vote per seal. The proposal needs one vote and the fallback needs all, so at
most one starts, with no clock involved. The timeout of 0.5 s only decides when the replicas begin to
talk. The record stays in the sealing phase until a report shows the outcome, so no move starts and no
member is freed meanwhile.

- The proposed primary votes and starts when the proposal arrives, and senders get its location at the
  same time. In virtual time it starts within 8 ms of the failure report, as before. A recovery
  costs one more transaction, and its health changes one transaction later.
- Replicas pass the seal and the proposal to each other, because the controllers may have reached
  only some of them.
- The leader asks for votes only once it has heard from every replica, and votes last. A dead primary
  therefore causes no vote for the fallback, however slow the store is.
- Each possible set has its own fallback epoch, so a replica's log epoch tells the controller which won.
- If the leader dies after the others have voted, nobody can tell the outcome. The controller then
  seals again, with quorums of the current, pending and proposed sets. That seal allows no fallback:
  a second vote would need a history of all proposed sets.

## Evidence

- The [model](protocol-model.md) has no violation, and finds four deliberate faults of the vote.
- `system.ControllerFaultTest.SealedReplicasResumeWhileTheMajorityIsLost` passes in 3.5 s. With the
  timeout set to 24 h, it fails after waiting 120 s for traffic.
- The simulator has a new fault, a false suspicion followed by the loss of the majority, and no longer
  exempts seals. It catches two deliberate faults of the vote. A third, a fallback without votes, needs
  a race of milliseconds; it was not caught in four minutes, and is left to the model.

## What the stricter simulator found

| Seed's outcome | Cause | Change |
|---|---|---|
| A slice stalled for 3.4 s. | A restarted controller had not heard from the healthy backups, waited 3 ms, and kept the primary alone. | It waits 2 s before it leaves a primary without a backup, and the fallback comes first. |
| A slice stalled for 3.9 s. | The only backup chosen was the former source, whose log the new primary had already trimmed. | The same wait, unless a backup of the serving set remains. |
| Two packets were lost. | A defect of this change. At the third transaction the reports no longer showed the handoff, so the live source was judged lost and skipped. | The proposal records that a handoff was seen. |
| One packet was lost. | A live source was judged lost because one control connection had closed 0.3 s earlier. | That takes 3.5 s now. |
| A planned move lost a packet. | The target had missed every update since its own earlier handoff, so its placement named no live source. | A placement that does not announce the epoch means the long skip wait. |
| A packet waited 10 s. | The checker was wrong: the slice's creation had not reached its second gateway. | The bound starts at the first delivery. |
| Slices stalled for 2.7 and 4.1 s. | A primary with one backup was suspected and did not answer, so the backup replaced it, and then needed a controller to get a backup of its own. | **Not fixed**, and exempt in the checker. |

Neither the model nor the simulator found the worst defect of this change; a [review](design-review.md) did.
An epoch can now start and be abandoned, and its primary's commit query was answered from a log that it
never wrote. `Node.PrimaryOfAnAbandonedProposalReleasesNothing` released 53 uncommitted packets before the fix.

## What remains

- A seal that reaches one backup now spreads to a healthy primary. If another replica is dead and the
  majority is gone, traffic stops where it used to continue on the unsealed backup.
- The last row. It cannot be told from a real failure without making every failover of a vswitch with
  one backup wait for the fallback, 0.5 s.
- The fallback needs every replica. With all but one, the proposed primary would need a second vote
  before it starts, which adds a round trip to each failover and blocks a lone backup.
- A repeated seal followed by another loss of the majority still waits for the majority.

# Elections instead of seals

## Problem

In 0.1.0 the controller sealed replicas and chose a log. That had grown to 14 mechanisms and 43 time constants, waited for two store
transactions, and was wrong twice: it freed a paused primary before its successor had committed (state destroyed in 19 of 20 seeds), and it
recorded an uncommitted log end as the required base (a false `StateLost` in 11 of 20). Without controllers it did nothing: 17 s and
191,000 packets in `isolated-site`. seal-vote.md, suspicion-policy.md, evidence-for-a-failover.md, output-copies.md and
receiver-decides-skips.md describe what was deleted.

## Decisions

**Only the author of a record ever undoes it.** In a set of three, the primary and one backup are a majority. A backup that holds its
primary's first record of the term therefore knows that everything it holds is committed, and applies it without waiting for a commit
notice. Below that record it applies nothing, and at the next term it may discard those bytes, because no primary has counted them. So
backups keep no before-images, a candidate's log has no uncommitted part, and a new primary can take input at once.

**Before-images on the primary.** Considered instead:

| Option | Why not |
|---|---|
| Copy the whole state to a deposed primary | A 15 ms pause would cost a copy and leave the vswitch unprotected meanwhile. |
| Fetch the dirty slots from the successor | A third transfer protocol, and the replica could not vote until it ended. |
| Stop input at a configuration change until it commits, so that a dropped table never needs an undo | It adds a commit round trip to each rule update. Keeping the dropped table until the commit was ten lines. |

**The history travels with the first message.** Kafka asks the leader where an epoch ended. A history has one to three entries in practice,
so the primary sends all of it, and a follower finds the common prefix without a round trip.

**A transfer is one vote.** Raft's TimeoutNow makes the target start an election. With a majority of two, the old primary's unrequested vote
already elects the target, in one message.

**The data plane restores the planned primary.** The design gave that to the controller. The transfer to a better-connected member needs the
same survey, hysteresis and drain, so restoration became one more condition in `TransferPolicy`, and costs no store write.

**Nothing follows a handoff.** A re-elected author of an undecided handoff must commit it in its new term, but a record behind it would collide with
the next epoch's log. Its term therefore enters the history without a record, like the last normal view of Viewstamped Replication.

**The target waits for the handoff's commit.** It could process input speculatively and undo. That would save one round trip to an old backup,
and would give learners an undo path. Old backups pass the commit to the target directly, which saves half of it.

**A recovery without a majority ends in a set of one,** followed by an ordinary move. The survivor decides alone and releases nothing. Fenced replicas stay until
that move commits, and may join it without a copy. There is no second way to form a set.

## Wrong guesses

- The first draft had one view per replica, which any message of a later epoch raised. Spin found a stall after one crash: a member adopts the
  new epoch before it has the handoff, and then ignores the only primary that could send it. A replica now has one ballot per epoch, and
  leaves an epoch only by applying its handoff. protocol-model.md lists the eleven other counterexamples, all found before the code ran.
- A learner reported completion only in log acknowledgements. With an idle log none came, and an armed move waited for ever: 32 of the first
  100 simulator seeds. Arming now appends a record.
- Backups did not watch the neighbors, to save probes. A new primary then needed 400 ms to judge a gateway that it had never reached.
- The rewrite left the ingress queue unbounded, because `queue_packet` changed its meaning. Two scripted overflow tests caught it.

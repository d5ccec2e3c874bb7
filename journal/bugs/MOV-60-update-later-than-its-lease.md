# MOV-60: a link end that got its update late lost packets (fixed)

**How it showed.** On real processes, a filter kept an update that inserts a vswitch from one end for about 15 s, after that end had reported its drain.
At 1,000 packets/s each way, a late gateway lost 10,307 packets and a late primary 10,176, all counted as `link_reset`. A filter of 1 s lost none.

**Cause.** The drain and the commit form a two-phase commit, whose prepared state was a lease of 5 s. An end whose lease expired could not know whether the update had committed.
It sent on the old link, which its peer had already removed. The same mistake had three more forms:

- A transaction that reached the store after 5 s committed over a link that was in use again.
- The pause was only a message to each replica. A successor that had missed it never paused, and neither did a standby gateway.
- A refused retry resumed the ends when it timed out, although the transaction of its first attempt could still commit.

**Fix.** No timer ends the pause.

- A drain is valid for one value of the slice's `drain_fence`, and its transaction requires that value. After 5 s, an end reports that it waits.
  Any controller then raises the fence, which travels in the endpoints' ordinary updates. An end that has applied such an update and still has the link resumes.
- The primary logs the pause, and reports its drain only once that record has committed. It orders no takeover of a drained link, and a drain waits for a takeover in progress.
- A request resumes the ends itself only if none of its transactions can commit.

| Rejected option, not built | Objection |
|---|---|
| A longer lease, or none while the switch has no controller | A timer still decides, and a connected controller can also be late. |
| An end resumes with its peer's agreement | An update can end several links, and it is already in the store. All ends would have to agree to refuse it, in their logs, and to drain again without a request. |
| Every backup and standby confirms the pause | One dead member would refuse the update, and a later learner would still miss the pause. |
| Both ends keep the old link beside the new one until it is empty | It needs no controller after the commit. But a port then has two links, in the log and in a gateway's saved state, and a removed vswitch must outlive its deletion. |

**Cost.** An end that loses the controllers or their quorum between its drain and its update stays paused until they return, and its queue can overflow as `queue_full`.
That window is normally one transaction. A drain adds two checkpoints to the log, and one commit to the pause. The packet path is unchanged.

**Tests.** In `DrainedLink`, `HoldsItsIngressForAnOverdueUpdate`, `PausesItsVSwitchForAnOverdueUpdate` and `PausesASuccessorThatNoControllerHasReached` each deliver 22 of 1,000 packets without the fix.
`FencesALateTransactionBeforeItResumes` fails too. `DrainedLinkWithStandby` loses 375 packets if the primary orders the takeover. `ResumesAfterItsControllerHasCrashedWithoutAQuorum` shows that the pause ends.

**A new peer.** An update that inserted a vswitch still lost 3,889 of 21,014 frames if the attachment had a standby. The new vswitch heard only the standby, and queried both gateways.
The late gateway addressed its answer to its former vswitch, so it counted as silent and was replaced. A query now names its vswitch, and the answer goes there.
`DrainedLinkWithNewPeer` loses 811 of 2,000 packets without that. If the late gateway is really dead, the takeover still discards what the new vswitch had sent to it, as any takeover does.

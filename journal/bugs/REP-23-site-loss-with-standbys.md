# REP-23: the loss of the backups' site stopped every slice with standby gateways (fixed)

**Found by** a model tester of the clients' record. The fix of [REP-1](REP-1-standby-change-gives-two-writers.md) had caused it.

**How it showed.** With `site_diversity`, both backups are normally in the nearest other site. After its loss, six of six slices with movable attachments delivered nothing, although a third site was healthy. Release 0.2.0 resumed all six.

**Cause.** A movable attachment refuted the neighbors' proof, because no log said which standbys a later term could have used. That cost had been judged to need two faults, but one site's loss is enough.

**Fix.** Checkpoints already held the version of each neighbor's forwarding entry.

1. A primary logs each new version of a movable attachment.
2. A primary whose switch has an older version than its log orders no takeover.
3. The proof holds if the survivor has committed the store's version, and each gateway of that version is the same process, in its recorded role, and has accepted no later view.

A later term has everything that the survivor committed, so by rule 2 it uses only those gateways. A member on 0.2.0 lacks rule 2, and refutes the proof.

Putting the two backups into different sites was rejected: it does not help with two sites.

**Cost.** One checkpoint per change of a movable attachment. A primary that was elected on a switch without controllers, and has missed such a change, replaces a failed gateway only once it hears a controller.

**Tests.** `Survivor.PrimaryNextToAMovableAttachmentContinuesWithoutItsBackups`, `PrimaryContinuesWithoutItsBackupsAfterAChangeOfStandbys` and `BackupsWithoutControllersLetNoRemovedStandbyTakeOver` fail without the fix.
They replace two tests that demanded the wait. Spin's `STANDBY_REMOVAL` passes with these rules, and fails without rule 2 or rule 3.

A model tester of this change found that the slice still stopped after an aborted move of an attachment. Such a move raised the version, but only a new location or member was sent to the vswitch.
Every version is sent now, which `PrimaryContinuesWithoutItsBackupsAfterAnAbortedMoveOfAnAttachment` requires.

A second tester upgraded the switches before the controllers, against the runbook. The members that a 0.2.0 controller has placed then refute the proof until their next move.

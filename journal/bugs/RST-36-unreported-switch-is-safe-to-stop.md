# RST-36: after a restore, a disconnected switch in use was safe to stop

**Found by.** A model tester of restores.

**Symptom.** An attachment or a vswitch had gone to a switch after the backup, and that switch could not reach the
restored controllers. `drain` exited with 0, and the stop lost all traffic. Also in 0.2.0.

**Cause.** For a switch without a connection, the blockers came from the stored records alone, even unconfirmed ones.
`delete switch` likewise accepted a member of the reported placement, and refused a former member.

**Fix.** After a possible loss of writes, each switch's record is confirmed once the switch reports nothing of an
earlier store generation. Until then, a disconnected switch has a blocker. `delete switch` ignores that blocker, and
follows the newest reported placement.

**Cost.** One write for each switch after a restore. A switch that was stopped before it is not safe to stop until it
connects or is deleted. The same holds after an upgrade of a store that 0.2.0 restored.

**Test.** `DisconnectedSwitchIsSafeToStopOnlyAfterItHasReported`,
`DisconnectedGatewayWithAnUnrecordedAttachmentIsNotSafeToStop` and `DeletionOfASwitchFollowsTheReportedPlacement` of
`OutdatedStoreTest`.

**Rejected.** Searching the other switches' placements and links for the switch. That misses a slice whose switches are
all disconnected, and scans every session for each view.

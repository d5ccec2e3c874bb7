# REP-1: a change of standbys gives a vswitch two writers

**Found by** a model tester who tried suspected bugs on real processes.

**How it showed.** A partition left the primary, the active gateway and the controllers on one side, and both backups and the standby on the other.
`apply` replaced the unreachable standby. The controllers then recovered the stale primary, both sides admitted flows, and 2,000 flows vanished without `StateLost`.
A standby's restart had the same effect without any command.

**Cause.** The neighbors' proof asked the attachment's present gateways whether a later term had served them. The only witness was no longer one of them.

**Fix.** A movable attachment refutes the proof. [The decision](../witnesses-of-a-later-term.md) has the options.

**Cost.** A vswitch next to a movable attachment that loses both backups at once now waits for one to return. If both restart, or an operator forces the recovery,
it continues from the primary's state and raises `StateLost`. It formerly resumed after one copy.

**Tests.** `Survivor.RemovalOfAnUnreachableStandbyRevivesNoDeposedPrimary` in the simulator showed a second translation of a flow, loss and reordering without the fix.
`WitnessTest.GatewaysOfAMovableAttachmentProveNothing` and Spin's `STANDBY_REMOVAL` fail with the former rule too.
`Gateway.PrimaryWithoutBackupsIsRecoveredOnceEveryGatewayIsFenced` demanded the removed recovery. The two `Survivor.PrimaryNextToAMovableAttachment*` tests replace it.

That cost became [REP-23](REP-23-site-loss-with-standbys.md), whose fix restores the recovery where it is sound, and replaces or renames these tests.

# The faults that the first release recovered from

Elections replaced the whole recovery of c969974, so each fault that its manual or tests say it survives by itself was checked again.
The tests are scripted scenarios of the simulator, except those of `RepairTest` and `RecoveryTest`.

| Fault | Test |
|---|---|
| A backup or the primary is lost, or restarts | `Failover.*`, `RepairTest.RestartedPrimaryReturnsAsABackup` |
| The primary pauses, or is suspected wrongly | `WrongSuspicion.*`, `ElectionStep.*` |
| Only its packet thread stalls | `LastingFault.PacketThreadOfThePrimaryStalls` |
| Nobody hears it, or it hears nobody | `LastingFault.PrimaryIsCutOffInOneDirection` |
| It loses most datagrams | `Failover.LossyPrimaryHandsOver` |
| It is cut off from its backups, with or without a spare | `Partition.PrimaryLosesOnlyItsBackups`, `LastingFault.PrimaryLosesItsBackupsAndNoSpareExists` |
| It is cut off from a neighbor, and perhaps from the controllers | `Partition.PrimaryLosesAGateway`, `LastingFault.PrimaryOfASetOfTwoLosesOnePeer` |
| One backup is cut off, or lags | `Partition.Chained`, `RepairTest.LaggingBackupRejoinsAsALearner` |
| Either member of a set of two is lost | `NoMajority.SetOfTwoRecoversFromTheLossOfEitherMember` |
| Both backups are lost, pause or lag | `NoMajority.PrimaryRecoversFromTheLossOfBothBackups`, `ShortFault.*`, `RecoveryTest.AllBackupsLaggingRejoinAsLearners` |
| Both pause, and the controllers' majority is lost before they return | `ShortFault.PausedBackupsResumeWithoutAController`. This failed until [the fence followed the copy](short-faults-without-a-majority.md). |
| With `site_diversity`, the site of the primary or of the backups is lost | `LastingFault.SiteOfThePrimaryOrOfBothBackupsIsLost` |
| A participant of a move is lost at any step | `HandoffStep.*` |
| A gateway restarts while a member is lost | `LastingFault.MemberIsLostWhileAGatewayRestarts` |
| Every replica restarts | `NoMajority.LossOfEveryReplicaRaisesStateLost` |

## Both backups and a gateway

| The gateway | The backups | Result |
|---|---|---|
| Returns with its memory | Stay away | Recovers and loses nothing: `LastingFault.BothBackupsAreLostWhileAGatewayIsCutOff` |
| Restarts | Restart | The primary continues with its flows, but raises `StateLost`, which c969974 did not. |
| Restarts | Stay away | **Waits** for a backup or for `zinnia recover`. c969974 recovered. |

The last case looks exactly like a partition in which the backups elected a primary and served that gateway until it restarted. Continuing would then discard
the state of released packets, and the model shows it (`IGNORE_GATEWAY_GENERATION`). c969974 had no such case because no backup took over without a controller.
Where one gateway is the only neighbor, no design can have both this recovery and failover without a controller.

With two neighbors there is a way: a new term releases to one neighbor only after another has addressed it, and so any one neighbor may forget. Packets that pass through
meet that rule by themselves. It was not built. Replies such as ARP would wait for the other neighbor, and each sender would have to record and fence what it sends, not only what it accepts.

## A fence and the loss of the controllers

In c969974, sealed replicas voted to resume if the controllers' majority was lost during a recovery, unless the primary had no backup. A fence is raised only when the
survivor has none, and it waits for the controllers likewise.

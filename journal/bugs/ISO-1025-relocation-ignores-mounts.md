# ISO-1025: a gateway that restarted with another bind mount took a reserved socket (fixed, with a remainder)

**Found by** a model tester of the fix of ISO-860. About 1,475 frames of a deleted tenant entered another slice. It needs no restore, and `_unknown` did not prevent it either.

**Cause.** `check_relocation` skipped a successor with the same machine, namespace and tunnel address, whatever its mounts. The check of `_unknown` compared paths, not files.

**Fix.** Other mounts get the full check. While `_unknown` is reserved, a socket must also keep its path within its file system. The device number does not count, because a reboot may change it.

**Cost.** One scan of the attachments for such a `Hello`.

**Tests.** `VolumeTest.AGatewayCannotStartWithAVolumeInWhichItsSocketIsReserved` and `UnknownScopeTest.AnotherBindMountIsAnotherSocket` fail without the fix. The tester's script holds in both cases.

## Second fix

| Remainder | Fix | Test, which fails without it |
|---|---|---|
| The file in the former mount was not reserved. | A registration reserves it, and a reservation's key has the path inside the file system. | `VolumeTest.ASocketInAFormerVolumeStaysReserved` |
| `_unknown` missed a change of mounts that a lost write had admitted. | The [saved scope](GW-1102-namespace-makes-unix-socket-new.md) has the backup's mounts. | `UnknownScopeTest.ALostChangeOfMountsGivesNoStoredSocket` |
| Another gateway's volume passed as a renumbering. | The device numbers of a connected gateway are current, so [they are compared](ISO-1221-mount-precedes-restart.md). | `FileSystemPerGatewayTest.TheVolumeOfAConnectedGatewayIsNoRenumbering` |

`VolumeTest.AnotherDeviceNumberIsNoRelocation` had left the other gateway connected with the exchanged number, which is a wrong mount and no reboot. It now stops that gateway, and also restarts it.

**Cost.** The ninth former file of one socket is stored as that path below any mount source, which bounds the record. Until its release, no other slice gets a file with that ending on the machine. That refused ordinary use, so [GW-1423](GW-1423-wildcard-reserves-every-volume.md) narrowed it.

**What remains.** A change of only the device number looks like a reboot, or like file systems that were mounted in another order. The former file is then not reserved, `_unknown` does not
cover it, and a volume of a stopped gateway, or two exchanged volumes, pass. Reserving by device number was rejected: after a reboot it would refuse the tenant that has got the number.
A boot ID would not do either, because numbers are reused within a boot. A file system's ID needs `statfs`, which a stalled mount blocks, and a new field; it was not built.
Expected failure: `FileSystemPerGatewayTest.KnownBugTheVolumeOfAStoppedGatewayPassesAsARenumbering`.

# ISO-1025: a gateway that restarted with another bind mount took a reserved socket (fixed, with a remainder)

**Found by** a model tester of the fix of ISO-860. About 1,475 frames of a deleted tenant entered another slice. It needs no restore, and `_unknown` did not prevent it either.

**Cause.** `check_relocation` skipped a successor with the same machine, namespace and tunnel address, whatever its mounts. The check of `_unknown` compared paths, not files.

**Fix.** Other mounts get the full check. While `_unknown` is reserved, a socket must also keep its path within its file system. The device number does not count, because a reboot may change it.

**Cost.** One scan of the attachments for such a `Hello`.

**What remains.** The file in the former mount is not reserved, because a reservation's key has no mount. By inference, `_unknown` also misses a change between two file systems
with the same path inside them, and a change of mounts that a lost write has admitted. No fix of these was built.

**Tests.** `VolumeTest.AGatewayCannotStartWithAVolumeInWhichItsSocketIsReserved` and `UnknownScopeTest.AnotherBindMountIsAnotherSocket` fail without the fix. The tester's script holds in both cases.
Expected failures: `VolumeTest.KnownBugAFormerVolumeKeepsNoReservation`, and `KnownBugAnotherTenantsVolumePassesAsARenumbering` for a mount that changes only the device number.

# GW-1100: a gateway was refused after its volumes' device numbers changed

**Found by** a model tester of ISO-1025's fix. Two tenants' sockets were on a `tmpfs` each. After they were mounted in the other order, the gateway conflicted with its own former process, and no `release` helped.

**Cause.** That fix checked every claim once the mount table differed, and compared the new device numbers with those of the former process.

**Fix.** In the same scope, a claim is checked only if its socket's path within the file system has changed.

**Cost.** A real exchange of two whole file systems looks like a reboot, and is not checked, as before ISO-1025's fix. An identity that survives a reboot would need a new field.

**Test.** `VolumeTest.AnotherDeviceNumberIsNoRelocation`.

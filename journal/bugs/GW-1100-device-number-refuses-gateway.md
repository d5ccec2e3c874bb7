# GW-1100: a gateway was refused after its volumes' device numbers changed

**Found by** a model tester of ISO-1025's fix. Two tenants' sockets were on a `tmpfs` each. After they were mounted in the other order, the gateway conflicted with its own former process, and no `release` helped.

**Cause.** That fix checked every claim once the mount table differed, and compared the new device numbers with those of the former process.

**Fix.** In the same scope, a claim is checked only if its socket's path within the file system has changed.

**Cost.** A real exchange of two whole file systems looks like a reboot, and is not checked, as before ISO-1025's fix. An identity that survives a reboot would need a new field.

**Test.** `VolumeTest.AnotherDeviceNumberIsNoRelocation`.

**ISO-1121,** found by a model tester of this fix. With a volume for each tenant and equal socket names, every path within a file system is the same. A gateway that restarted with another tenant's volume on its directory was admitted, and a frame entered the wrong slice.
A renumbering never gives two mount points one device, so the check now runs if the new table does that. `VolumeTest.AnotherTenantsVolumeIsNoRenumbering` shows it. A gateway that sees only its own volume still cannot be told from one that has rebooted.

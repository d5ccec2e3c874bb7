# GW-1222: a container's gateway was refused after its volumes were renumbered (fixed, with a remainder)

**Found by** a model tester of GW-1100's fix. Two tenants' file systems were mounted in the other order, and the gateway started in a new network namespace. It was refused for good.

**Cause.** Only a process in the same namespace counted as renumbered. Any other had its new device numbers compared with its predecessor's.

**Fix.** A claim or reservation at the same gateway and machine is compared only by its path, if the new mounts give both sockets their former paths inside the file systems, and keep them apart.

**Cost.** Two whole file systems that really were exchanged now pass in a container too, as in ISO-1025's remainder.

**What remains.** A container is still refused a number that a stopped gateway of its machine had, with the same path inside the file system. Admitting it would also admit that gateway's volume.
Expected failure: `FileSystemPerGatewayTest.KnownBugAContainerIsRefusedTheDeviceNumberOfAStoppedGateway`.

**Test.** `VolumeTest.AContainerMayRestartWithExchangedDeviceNumbers` fails without the fix. The tester's script holds.

# ISO-721 and ISO-722: an inode number does not identify a network namespace (fixed)

**Found by** a model tester of the fixes of ISO-505 and ISO-601, which caused ISO-721.

| Bug | How it showed | Cause | Fix |
|---|---|---|---|
| ISO-721 | A restarted container's gateway was refused for good, for another container's reservation. | Linux gives a dead namespace's inode number to the next one. | The `Hello` also has the namespace's `SO_NETNS_COOKIE`, mixed with the boot ID. Different cookies are different namespaces. |
| ISO-722 | A namespace was created again with one of its two gateways, which got the other's socket for another slice. 630 frames leaked in 3 s. | A different number counted as proof of a different place. | While the holder's gateway is not connected, a new socket or TAP name conflicts in every namespace of its machine. |

The initial namespace reports no cookie, so it stays the same across reboots. Replacing the inode number by the cookie was rejected: during an upgrade,
two gateways in one namespace would seem to be in different ones.

**Cost.** While a container's gateway is down, its addresses cannot be given anew in the machine's other containers. Existing attachments are unaffected.

**What remains.** Before Linux 5.14, and for reservations from release 0.3.0, there is no cookie, and a reused number still refuses a gateway until the release.
The two Hellos are then those of a gateway that has entered the living namespace of a paused process, which must be refused. Expected failure: `RelocationTest.KnownBugAReusedInodeNumberWithoutACookieRefusesAContainer`.

**Tests.** `RelocationTest.AContainerMayReuseTheInodeNumberOfAFormerNamespace` and `ASocketOfADisconnectedGatewayIsTakenInNoNamespaceOfItsMachine` fail without the fix.

**Rerun.** The tester's scripts hold on real processes, in both cases of ISO-722.

**Rejected for older kernels,** unbuilt: the creation time of the loopback address as an identity. It changes when the device is set up again, and two gateways of one namespace would then seem to be in different ones.

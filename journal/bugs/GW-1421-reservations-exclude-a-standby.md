# GW-1421: `site` attachments lost a standby to each other's reservations (partly fixed)

**Found by** a model tester of the fixes of ISO-1025 and GW-1222. Two tenants had one socket name in a volume each. After restarts of a gateway, it was a standby for neither, and `status` showed no problem.

| Case | Cause | State |
|---|---|---|
| Nine restarts with new bind mounts | Each tenant's ninth reservation matched the other's file. ISO-1025's second fix caused that. | Fixed with [GW-1423](GW-1423-wildcard-reserves-every-volume.md), which has the test and the remainder. The tester's script holds. |
| A new network namespace with exchanged device numbers | A gateway that has left the members is checked without a former claim, so nothing counts as renumbered. It is older than those fixes. | Open. |

**Why the second case is open.** The tester proposed the slice's own reservation as the former claim. It was not built: the `Hello` is the same as if the two volumes had been exchanged, so it would extend the leak of ISO-1025's remainder to a case that is refused now.
`zinnia release --force` of both slices returns the standby.

**Test.** Expected failure: `VolumeTest.KnownBugExchangedDeviceNumbersExcludeAStandbyOfASite`.

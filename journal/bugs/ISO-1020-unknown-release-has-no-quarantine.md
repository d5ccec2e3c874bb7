# ISO-1020: `release _unknown` started no quarantine (fixed)

**Found by** a model tester of the fixes of restores. The next slice was protected 0.1 s after the release, and 225 frames that the underlay had queued for the detached tenant entered it.

**Cause.** A quarantine needed an address, and `_unknown` has none.

**Fix.** The release adds an entry without addresses to the meta record's quarantines. While it lasts, every new VXLAN address waits.

The manual also named only deleted tenants. An update gives addresses up too, and the manual now says so.

**Cost.** For 4 s after the release, `apply` of a new VXLAN address waits, and a gateway that takes one to another site is refused.

**Test.** `UnknownAddressesTest.ANewVniWaitsForTheQuarantineAfterTheRelease` fails without the fix. The tester's script holds.

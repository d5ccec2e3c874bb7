# ISO-505: a gateway that started elsewhere freed its socket without a release (fixed)

**Found by** a model tester of outside assumptions. Another slice got the socket at a second gateway of the former machine, and about 640 frames of the first tenant left that slice.

**Cause.** A claim's scope is its gateway's present machine and namespace. Nothing recorded the former ones, because a container with a new name at each start would have grown the record without a bound.

**Fix.** A registration reserves each socket and TAP name in the scope that it leaves. A relative socket path has the same mistake when the working directory changes, and is reserved as its former absolute path.
The ninth scope of an address is stored as every machine of the site, which bounds the record and errs towards a refusal.

**Cost.** After nine such starts, other slices cannot use that socket or TAP name in the site until a forced release.

**Tests.** `ForgottenClaimsTest.AGatewayThatChangesItsMachineLeavesAReservation` and `ManyFormerMachinesStayReservedInABoundedRecord` fail without the fix.

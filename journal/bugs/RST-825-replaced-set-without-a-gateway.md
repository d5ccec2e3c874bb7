# RST-825: a restore adopted a replaced set if the later set was on switches that the backup lacks (fixed)

**Found by** a model tester of RST-747's fix. The former members connected at once, and the gateways and the later set 5 s later. The slice was reported as protected, and 100 of 100 flows lost their packets.

**Cause.** After 3 s, the connection of every registered switch counted as proof that no later set exists. A restored store does not know the switches that joined after its backup.

**Fix.** Both rules that use this evidence also need a gateway that reports an attachment of the slice, or the connection of all its gateways. Any connected gateway would not do, because one that has restarted knows no epoch.

**Cost.** A vswitch stays unconfirmed while no gateway reports its slice and one of its gateways is down. `zinnia recover SLICE --accept-state-loss` ends that.

If all gateways of the slice have restarted, and the later set stays disconnected for over 3 s, nothing shows it. That adoption is now [reversible](RST-747-restore-adopts-replaced-set.md#second-fix-the-adoption-is-reversible).

**Test.** `UnregisteredSetTest.ReplacedSetIsNotAdoptedWithoutAGateway`, for each rule.

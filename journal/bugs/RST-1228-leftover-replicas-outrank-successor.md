# RST-1228: after a restore, a deleted slice's replicas outranked the running slice of its name (fixed)

**Found by** a model tester of restores. The replicas missed their slice's deletion, another tenant got the name, and a backup from before the deletion was restored.
The former slice was confirmed, and 807 packets of the new tenant passed its vswitch. With one leftover replica, `apply` failed for good.

**Cause.** Another slice of the name counted only if no switch reported the stored one. Among several reported slices, the highest ID won, although IDs are not in order.

**Fix.** If a gateway serves another slice of the name, and none has attested the stored one since the loss, the stored one counts as deleted. It is not confirmed, and `apply` adopts the other.
That also holds if the gateway connects after the confirmation, and the former slice's links are then not drained. A slice that a gateway reports precedes one that only replicas report.

The fix of SEC-1220 would have locked the tenant out while a leftover of a slice that the store lacks is reported. It no longer does so after the operator's `apply`.

**Cost.** One lookup of the name's reports for each evaluation of an unconfirmed vswitch.

**Limit,** by reading. If a gateway has missed the deletion too, nothing orders the two slices, and the stored one prevails as before.

**Tests.** Every case of `LeftoverReplicasTest` fails without the fix. The tester's script holds with three leftovers, with one, and with a backup that has neither slice.

# GW-12: a floating address expired while its vswitch had no majority

**Fixed for one fault. No fix is possible for the second faults under "What remains".**

**Found by** a model tester of gateways.

**Symptom.** With `backups: 1`, a 5 s pause of the backup lost 5,872 of 18,028 packets, uncounted. A fixed attachment lost none.

**Cause.** The gateway renewed the address only under a lease from the primary, which grants none without a majority.

| Option | Verdict |
|---|---|
| The primary grants the lease anyway | Not built. A primary and a gateway that are cut off together would keep an address that a standby has taken. |
| The primary asks the standbys | Not built. It fails when the primary itself is the paused replica. |
| **The gateway asks the standbys** | Chosen. |

**Fix.** When a renewal is overdue, the gateway asks each standby for a lease (`StandbyLeases`). A standby accepts no takeover during that lease,
and grants none for 500 ms after a primary's query. These leases permit renewals and no egress, because the list of standbys may be outdated.
The script then lost 0 of 18,034 packets.

**Without a standby**, the address at first still expired. The gateway then asks the vswitch's replicas instead. One that lists no other gateway grants the lease if its set has at most
two members, where one pause ends the majority. If that replica and the gateway are cut off together, and a standby is added and takes over meanwhile, both gateways have the address until the
partition ends; the former sends nothing. `AFloatingAddressWithoutAStandbyIsRenewedWhileOneOfTwoReplicasAnswers` counted no renewal before the change.

**What remains.** The address still expires after a second fault: a standby is unreachable too, or there is none and two replicas are lost. A standby of version 0.2.0 counts as unreachable.
The gateway receives the same messages as in a partition in which a standby has taken over, where it must give the address up, so no rule serves both cases.
Without a standby, an operator can have added one in that partition. Keeping the address would draw the tenant's frames from the successor for as long as the partition lasts.

**A restart in place** during the outage was wrongly listed among those cases, until a model tester of takeovers lost 2,627 of 8,017 packets with a standby that answered.
The new program had set no port mode, and so never asked the standbys. It now does if it has inherited the link and the port.
`AFloatingAddressIsRenewedAfterARestartInPlaceWithoutAMajority` counted no renewal before the change.

**Cost.** Two new kinds of message, sent only without a lease from the primary.

**Tests.** `GatewayFaultTest.AFloatingAddressIsRenewedWhileItsVSwitchHasNoMajorityOrNoPrimary`. The two tests after it check that a
cut-off gateway still renews nothing. `KnownBugAFloatingAddressExpiresWithoutAMajorityAndOneStandby` is an expected failure.

**No refusal helps,** because no request is involved. Refusing attachments with a standby that can fail would refuse them all.

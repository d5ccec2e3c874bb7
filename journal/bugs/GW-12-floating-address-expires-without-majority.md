# GW-12: a floating address expired while its vswitch had no majority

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

**What remains.** The address still expires if, during the vswitch's outage, there is no standby, or one is unreachable or runs version 0.2.0.
The gateway cannot tell that from a partition in which a standby has taken over. The same holds after a restart in place during the outage.

**Cost.** Two new kinds of message, sent only without a lease from the primary.

**Tests.** `GatewayFaultTest.AFloatingAddressIsRenewedWhileItsVSwitchHasNoMajorityOrNoPrimary`. The two tests after it check that a
cut-off gateway still renews nothing.

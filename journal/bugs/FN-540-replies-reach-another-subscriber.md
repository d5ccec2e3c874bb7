# FN-540: replies reach another subscriber

**Found by** a model tester of suspected losses.

**How it showed.** Of 3,000 replies, 128 reached another subscriber after an empty restart of a NAT. Behind a load balancer, 152 did after its restart, and 147 without any fault.

**Cause.** An empty NAT without `remote_replica` allocated all its ports at once. A load balancer gave a conflicting flow any port of the client's address, which behind a NAT may be another subscriber's, and passed a reply without a flow unchanged.

**Fix.** Without `remote_replica`, a NAT allocates from one of two ranges first, by the parity of its losses of state, and only from that range during the recovery period.
A new shard takes the count of its siblings. A load balancer takes the port of a conflicting UDP flow from 24576-32767, and drops a backend's datagram or ICMP error for that range unless it has a flow.
The ranges omit the recovery ports, which closes most of what [FN-320](FN-320-empty-restart-reuses-nat-ports.md) left: a mapping from before `remote_replica` is on a recovery port only if its range was full.

**What failed.** The first version searched the other ports from the candidate in the full range. `NatTest.EveryPortIsAllocatedOnceInAnUnpredictableOrder` showed that those ports became predictable.
Reserving recovery ports for every NAT was rejected on paper: it has none from the sixth loss on. So was a longer timeout for rewritten flows: the balancer knows neither the NAT's timeout nor, after a loss, its flows.

**Repeated losses.** Two losses within one period returned to the first range. The controller now counts such repeats in the high bits of `state_loss_count`, and so does the first loss after an unknown count. UDP and ICMP then take the recovery ports,
as with `remote_replica`. TCP does not: with its period of 126 minutes, a few losses in an afternoon would leave it no port. `EmptyRestartTest.RepliesFromBeforeRepeatedLossesReachNobody` shows the ports.

The first version allowed only the recovery ports after every repeat: an eighth as many each time, and finally none. That was a regression. Seven `SeededSample` tests failed, for example with seeds 8, 10 and 40, which have 9 to 31 losses of state:
the NAT refused new flows, and would have until a whole period had passed without a loss. Now only the first repeat is limited to the recovery ports. A later one prefers its eighth, and then takes the alternating range.
A finite set of ports cannot give each of an unbounded number of losses its own range, so the choice there is between reuse and an outage. `EmptyRestartTest.RepeatedLossesNeverLeaveTheNatWithoutPorts` shows the capacity,
and `EmptyRestartTest.KnownBugRepliesReachOtherSubscribersOnceTheRecoveryPortsAreFull` the reuse.

Keeping every mapping in its range would close the rest, but halves every NAT's capacity for good. Recording an overflow first needs a commit in the controller before such a mapping. Neither was built.

**Long-lived mappings.** A model tester's lead was right: a mapping on a recovery port can outlast its period, and two further losses within one period returned to those ports. A first repeat now prefers one half of them,
by bit 1 of the number of losses, and still takes the other half when that is full. `EmptyRestartTest.ALongLivedMappingOnARecoveryPortIsNotReusedAfterTwoFurtherLosses` fails without that. A port then has one bit less entropy.

**A renamed NAT** got a new ID, started empty without a loss of state, and allocated from its predecessor's range. It also bypassed FN-946's check, which found the NAT by name.
`match_functions` now gives an added NAT the ID of a removed one of its vswitch with which it shares a pool address, so no mapping is lost. That needs no feature level, and covers TCP, shards and remote replicas.
The cost is that a rename no longer empties a NAT or its log. `RenamedNatTest.*`, `NatStateLossTest.ARenameDoesNotBypassThatRule` and `test_a_renamed_nat_keeps_its_mappings` fail without it.

| Rejected on paper | Reason |
|---|---|
| Count the rename as a loss. | The count and the configuration can reach a primary separately, its clock starts no period, and a second rename returns to the first range. |
| Let the successor hold the predecessor's port bitmaps. | The packet thread would copy up to 384 bitmaps for each address, and a replica that joins meanwhile lacks them. |

A NAT still starts empty if one update removes it and another adds it, or if its vswitch or slice is renamed or created again. `EmptyRestartTest.KnownBugARecreatedNatReusesThePortsOfItsPredecessor` shows it.

**A mapping outside its range** was reconsidered on paper. Overflowing into the recovery ports first only moves the limit from 28,224 to 36,288 ports, and takes the ports that a repeated loss or a later `remote_replica` needs.
An address that has used all its ports has no safe one after a loss, so the choice there is again between reuse and an outage.

**What remains (inferred).** A lost mapping can be reused if it was outside its generation's range: the range was full, release 0.3.0 or a NAT with `remote_replica` created it, or it came from an outdated survivor. [FN-943 to FN-947](FN-943-loss-counts-in-shards-and-upgrades.md) cover shards and upgrades.
So can a TCP mapping after two losses within its period, by a connection to the same remote endpoint. [FN-604](FN-604-balancer-drops-direct-replies.md)'s holds cover a removed backend, and a subscriber who opens a flow from the replaced port, unless a loss of state has taken them.

**Cost.** For the recovery period, a NAT has 28,224 ports per address instead of 64,512. A port has 1.2 bits less entropy. One client address has 8,192 ports for conflicts with one UDP backend.

**Test.** `ConflictingPortTest.RepliesToExpiredFlowsReachNobody`, `EmptyRestartTest.*` and `RemoteReplica.WithoutItEmptyRestartsAlternateBetweenTwoPortRanges` fail without the fix.

## The fix of its cause

All of the above estimated which ports were in use. From feature level 5 on, the store [keeps them](../port-ownership.md), and the alternating ranges and their refusals are gone.
`test_port_claims.py` ends a NAT with more mappings than its first range three times, by a loss of state, a rename of its vswitch or a new creation. `NatQuarantineTest.*` and `NatStateLossTest.*` cover the two halves.

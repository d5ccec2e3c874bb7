# FN-320: a NAT with `remote_replica` reused lost ports after an empty restart

**Found by.** A model tester, who lost a site again before the new copy was complete: 14, 14 and 21 lost ports went to other subscribers in three runs.

**Cause.** Only a surviving log recorded a loss. An empty vswitch could not be told from a new one, and allocated its ordinary ports.

**Fix.** With its first configuration, a vswitch takes its generation minus one as the [number of losses](FN-171-second-recovery-reuses-port.md). No earlier generation had that count,
so their ports differ. The vswitch's clock starts at the restart, and so measures the period. Firewalls still widen no window, since they have no outdated entry.

Counting only recent losses, in the controller, would leave more ports. It is not safe: a mapping from an old recovery stays on its port as long as it is used, and an empty vswitch does not know it.

**Cost.** For the period, an empty NAT has 7,056 ports per address after its first loss ever, 882 after its second, and none from the sixth on. [FN-390](FN-390-store-generations-count-as-losses.md) has since
replaced the generation with a count. `recovery_ports: 0` lifts the restriction.

**What remains.** Mappings that were created without `remote_replica`, or under other recovery ports, can be on any port. A copy knows them, and an empty vswitch does not.

**Test.** `RemoteReplica.EmptyRestartAvoidsPortsOfEarlierGenerations` fails without the fix.

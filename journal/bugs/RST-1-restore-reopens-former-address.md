# RST-1: a restore sent one tenant's packets into another's slice

**Found by.** A model tester of backups and restores.

**Symptom.** After the backup, a gateway restarted, one slice changed its socket and another took the free one. After
the restore, 100 of the second tenant's 100 packets left the first one's attachment.

**Cause.** The backup named the gateway's former process, so the controller bound the attachment again. Any edit gave
the backup's specification a version of the new generation, which outranked the running one.

**Fix.** An attachment record is neither edited nor sent until a vswitch has shown that the stored generation of the
slice is the running one. Addresses that gateways report count as claims, and a tenant cannot apply an outdated slice.
See [running-fabric-outranks-store.md](../running-fabric-outranks-store.md).

**Cost.** In a slice that changed after the backup, a restarted gateway opens no port until `apply`.

**Test.** `OutdatedStoreTest.FormerSocketStaysWithItsNewTenant` and the four tests after it;
`test_restore_keeps_a_reassigned_socket_and_a_rotated_key` on real processes.

**Rejected.** Adopting the specification from the gateway alone. A gateway that restarts during the outage reports
nothing, and would still get the former address.

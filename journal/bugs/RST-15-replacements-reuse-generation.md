# RST-15: empty replacements reused a store generation

**State.** Fixed for gateways with a data directory.

**Found by.** A model tester of backups and restores.

**Symptom.** With two empty disks and one old one, a running slice was deleted, and the stored one never became
available.

**Cause.** The generation jumped to the Unix time only if replicas were missing, not if they were empty.

**Fix.** It jumps whenever the disks that take part may lack a write.

**Cost.** IDs have 19 digits after such a rebuild, as after a restore.

**Test.** `RebuildPolicyTest.MajorityOfEmptyDisksSkipsTheGenerationsThatTheyMayHaveHeld`. Two tests of the supervisor
had required generation 1 in this case, and now require the jump.

**If every disk is old,** no disk shows it, and the rebuild repeated a generation: the stored slice never became protected.
The switches do show it, because they report that generation although the store has confirmed none of its vswitches. In that
state the controllers now delete nothing that lacks a deletion record, and raise the generation as after a restore
(`test_rebuild_from_three_old_disks_deletes_no_later_slice`).

From the source, this needs a stored vswitch, and a report before the store confirms any. If the switches report a higher
generation that derives from a clock, the store may have a running successor (RST-30), so it is not raised.

## Second attempt

Both limits were reproduced. So was a third case: snapshots of running controllers lose writes without repeating a generation.

Guessing from versions now serves only switches of 0.2.0. Every update carries the store's revision and the random first ID of its generation, and the switch
returns the last pair in its Hello. The rebuild history has the last revision that the rebuild kept. If a Hello shows more, the controller refuses it and
raises the generation as after a restore. That transaction fails if only the controller's cache lags. The random first ID also keeps a repeated generation from repeating IDs.

**Cost.** About 35 bytes per message to a switch. IDs after a rebuild start at a random offset.

**No detection is possible** if every switch that saw a lost write has restarted or stays away. All disks and messages are then those of a history without these writes.

**Tests.** `test_rebuild_from_three_old_disks_deletes_no_later_slice`, `test_rebuild_from_snapshots_of_running_controllers_counts_as_a_restore`.

## Third attempt: a refusal

A model reviewer of the history noted that the missing evidence counted as permission to open the ports.

**Fix.** After a rebuild, an attachment stays unconfirmed until a process connects that was registered no later than the attachment's store generation,
or until an operator applies the slice. That process's `Hello` would have shown the lost writes. It used to learn a revision only with an update of its own
endpoints, so now every connected process gets the revision at which any attachment gives an address up.

| Rejected, unbuilt | Why |
|---|---|
| Require each gateway's own process, as after a restore | A gateway's restart during any outage of the controllers would need an operator. |
| Record the doubt in the attachment after 3 s | A process that connects later could no longer end it. |
| Gateways keep their last revision on disk | A cold start would need no operator, but gateways have no state directory, and one snapshot can roll back both disks. |

**Cost.** After a stop of all controllers, switches and gateways, including a cold upgrade, no port opens until an operator applies its slice. A deletion,
or an update that gives an address up, sends one small message from each controller to each switch.

**What remains.** A process that was disconnected from the deletion until the rollback counts as evidence, although it has none. RST-823 was the same for a
restart in place. The disks and all messages are those of a history in which the controllers stopped when that process lost them, and the gateways restarted meanwhile.
Only the first rejected option tells them apart, and with it a restart of the controllers would need an operator.
Expected failure: `OutdatedStoreTest.KnownBugProcessThatMissedADeletionVerifiesARebuild`.

**Tests.** `OutdatedStoreTest.OnlyAnOperatorOpensAddressesAfterARebuildThatNoProcessOutlives`, `OneLateProcessThatOutlivesARebuildOpensTheAddresses` and
`SwitchWithoutEndpointsDetectsARebuildThatLacksADeletion` fail without the fix. On real processes,
`test_rebuild_from_three_old_disks_reopens_no_deleted_socket_after_every_switch_has_restarted` was an expected failure. Two tests of cold upgrades had required open ports
without an `apply`, and now require closed ones before it and traffic after it.

## Fourth attempt: the gateway's own disk

That refusal stopped every cold start. [RST-1620](RST-1620-cold-start-opens-no-port.md) replaces it with the third rejected option, which also covers a process that missed the deletion.

# Upgrades start only from feature level 4

## The problem

Release 0.3.1 reads and writes levels 2 to 4. That cost about 80 conditions with 29 constants, a second way to recover a router's outputs,
a second way to carry arrival times, and two earlier releases to build for every cold test run. The redesign of 0.4.0 changes the same files.
Stored data must still open, and a running 0.3.1 cluster can be at level 2 or 3, because it keeps its level until it is finalized.

## What stays

- **Records of formats 1 to 3.** A finalization rewrites only the meta record. `data-0.3.1.tar.xz` is therefore from a cluster that began as 0.2.1: it is at level 4, and holds records of format 2.
- **Hellos that announce level 2.** A switch of 0.3.1 starts at level 2, and learns the active level from its controller. The first plan, to raise `kMinFeatureLevel` in the check of a Hello,
  would have refused every restarted 0.3.1 switch in a rollout and all of them in a rollback. The same predicate guards the check of a switch's incarnation, so the two changed together.
- The readers of level-2 entries in `ClientMacAddresses` and `Policer`, the handling of inherited sockets, conversions of stored records, and `cycle_ports.*`.

## A store below level 4

| Option | Result |
|---|---|
| Take it for level 4, as the cache would have by default | One upgraded controller finalizes a running cluster without a check, and its 0.3.0 processes stop working. |
| Refuse it always | A stopped cluster and an old backup need 0.3.1 first. |
| Raise it when every registered switch has returned with the new release | A machine that is gone blocks it for good, because deleting a switch is a decision too. |
| **Raise it when no process of an earlier release has been seen for `kReconnectTimeout`** | Chosen. A cold start from such a store takes 3 s longer, once. |

`OldStoreUpgrade` replaces the controller's other work until then. It keeps the connections of old switches, so their presence needs no further timer.
A switch of this store that writes level 4 or 5 proves a finalization that a backup lacks, and ends the wait at once.

A controller that has a quorum but reaches no switch, beside controllers that are all upgraded, raises the store of a running cluster. Switches of 0.3.1 then follow as after a finalization,
and earlier ones are refused and keep forwarding. This is inferred from the code, and not tested.

## The other programs

- A switch drops any message of a controller that names a level below 4. With that message's registration, its next Hello would make a 0.3.1 controller adopt level 4 without a check.
- A gateway's successor refuses saved state below level 4. Its predecessor's check had taken the minimum level for a program that reports none, which would have become 4.
- `zinnia rollout` refuses before its first write.

`test_a_running_cluster_below_the_previous_level_is_refused_unchanged` passes traffic through all four refusals, and then takes the step that they name.

## Tests that had used level 2 for something else

- The restore of a format-1 backup now needs `zinnia release _unknown` if its gateways start on other machines, because level 2 had no reservations.
- Five simulator tests used level 2 to make routers log edits. They now overload the routers with bursts, which is the only remaining cause.
  One burst let `RingIsProtectedOnceItsBacklogIsDelivered` pass without the code that it tests. It now sends its 500 packets in five bursts, and has the mutation `omit_edit_scan`.
- Two tests reassigned an address while a gateway had missed its deletion. Reservations refuse that set-up, so they are deleted.

# Review of the tests that path proofs and address reservations changed

Each test is compared with its version at 558fa266.

## Gateways

| Test | Change | Verdict |
|---|---|---|
| `MovableAttachmentTest`, two expected failures of GW-24, `AFloatingMoveAbortsIfIngressEndsWithTheWithdrawal`, `ASilentTenantThatAnswersPings...` | Replaced by `PathProofMoveTest` | Stricter: the source may not withdraw at all, and every frame must arrive. |
| `TheSourceKeepsItsRoute...` | Watches only the source | As strict. The promise is about the source's route. |
| `floating_route` | Uses the route-map with a prepend | The assertions are unchanged, but the promise is narrower. One router without a prepend followed the former manual, and is now refused. |
| `floating_without_prepend`, and the strict filter in `floating_order` | Expected failures became normal tests. | Stricter |
| `floating_order`, silent tenants and ICMP firewalls | The route follows the metric, not the withdrawal. | As strict for the route-map that is now required |
| `floating_leaf_spine`, `floating_loop` | A constant has moved. | Unchanged |
| `tenant_path`, permanent neighbor entry | Asserts a refusal first | Stricter |
| `bgp_session_loss`: the half of the graceful restart without pings, `..._reports_no_fault`, `test_a_filter_that_ingress_has_followed...` | Removed, or changed to count frames | **Weaker.** They forbade a false fault report. The replacements send ingress, which ends the suspicion, and their router ignores the target. That hid [GW-76](bugs/GW-76-wrong-suspicion-drops-egress.md). `FilteredTenantBehindRouterTest` restores the assertion for a tenant behind a router that answers no ping. A filter of only the floating address still causes the false report. |
| `bgp_session_loss`, tests that wait for a takeover after a lost route | Their assertions are unchanged. | A move satisfies them too, so they missed [GW-77](bugs/GW-77-lost-route-needs-a-controller.md). |
| `bgp_session_loss`, GW-69 and the checksum | Counts frames; ends the session first | Stricter; as strict |
| `vxlan_backlog`, GW-70 | Compares with `machine_qdisc` | It shows that the counter is exported. Its last assertion is weak, because the competitor's own drops count towards the tenant's frames. The former test could only pass or skip. No test now shows the remaining loss. |
| `ManyVxlanPortsTest`, ISO-12 | Asserts a refusal | Stricter |

## Addresses

| Test | Change | Verdict |
|---|---|---|
| `tap_reuse`, `test_restore.py`, `OutdatedStoreTest`'s reassigned and swapped sockets | A release is inserted. | As strict |
| `vni_release`, `vxlan_isolation` | The release must be refused as the `apply` was. | As strict: they still check the received frames. |
| GW-35 in `vni_release`, ISO-18 in `tenant_path` | Expected failures became refusals. | Stricter. After an early release, a remote endpoint's old frame can still arrive, as the manual says. |
| `test_claims.py`, `test_roles.py` | Further assertions | Stricter |
| `ClaimsTest` | Runs at both levels, with a forced release before each `apply` | Stricter: even `--force` may not pass an unconfirmed gateway. |
| `AFloatingAddressBelongsToTheSite` | Another site is now refused. | Follows the new scope |
| `AStoredConflictInTheSiteCostsNoStandby` | Writes the conflict into the store | As strict |
| `GatewayThatMissedADeletion...`, two tests | Run at level 2 only | As strict there. Level 3 refuses their set-up, so they no longer cover a restore after such a history and a later `upgrade finalize`. |

## Regression scripts

Of the 48 reproduction scripts of GW and ISO bugs, which are not in this repository, 45 held with the reservations and the path proofs. The others belong to GW-71 (two) and GW-75, which those changes do not address.
Four scripts reuse an address without a release. They also held with a forced release inserted.

## Runs on real processes

| Set-up | Result |
|---|---|
| Multipath routing that hashes ports, 10 moves, one outer flow | No loss or reordering |
| A drain of 60 floating addresses, also with 5 pings per second; one carried traffic | No abort or loss |
| The target is killed while it withdraws. | No loss |
| 18 other spellings and scopes of reserved addresses, after a restart in place, a restart and a restore | All refused |
| 40 rounds of three concurrent requests at three controllers, for gateways in three sites | One holder each |
| Swapped VNIs, and a paused and then deleted gateway | Refused until the right release |
| Firewalls, small MTUs, lost routes, frames during a withdrawal, replaced gateways | GW-76 to GW-82, ISO-29 and ISO-30 |

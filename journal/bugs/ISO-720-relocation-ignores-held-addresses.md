# ISO-720 and ISO-725: a relocated gateway opened another slice's socket (fixed)

**Found by** a model tester of the fix of ISO-601. A gateway started on a machine where another slice had its TCP address, and 600 to 1,000 frames leaked in each direction.

| Bug | Cause | Fix |
|---|---|---|
| ISO-720 | The check of a relocation compared only reservations, not the addresses that slices hold. | It compares both. |
| The same, if two gateways exchange their machines | Any conflict of the former process excused every conflict of the new one. | A conflict is excused only if the former process had it with the same claim. |
| ISO-725 | It covered only the attachments of which the gateway is a member, and a drained gateway is none. | It covers every attachment that names the gateway. |
| Found in the source | Two gateways that moved to one machine at once both passed, because only the `Hello` was checked. | The registration checks again, and conflicts with those of the site's other gateways. |

A process whose registration a restore has lost is exempt: the store's claims are older than its relocation, and its attachments stay unconfirmed.

**Cost.** Two gateways with equal addresses cannot exchange their machines until one slice has given its address up. The loser of a concurrent relocation stays connected
and unregistered, and its log names the cause only at its next connection.

**Tests.** `RelocationTest.AGatewayCannotStartWhereAnotherSliceHoldsItsSocket`, `ADrainedGatewayCannotStartWhereItsSocketIsReserved` and
`OnlyOneOfTwoGatewaysWithTheSameSocketRegistersOnOneMachine` fail without the fix.

**Rerun.** The tester's scripts hold on real processes: `delete` and `swap` of ISO-720, and ISO-725.

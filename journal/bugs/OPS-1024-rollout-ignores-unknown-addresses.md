# OPS-1024: on a cluster that was once restored, the upgrade stopped a container's gateway for good (fixed)

**Found by** a model tester of the fixes of restores. The fixes of ISO-504 and ISO-860 had caused it. The upgraded controllers reserved `_unknown`, the rollout stopped a gateway, and its successor
in a new network namespace was refused. Only that gateway's log had the cause.

**Cause.** Only `zinnia get reservations` showed the reservation, and controllers of 0.3.0 cannot release it beforehand.

**Fix.** `zinnia status` lists it as a problem. A rollout fails before it drains a machine with a gateway, and names the command.

**Cost.** Such a rollout stops once, after the controllers, also if no gateway would be refused. A container that crashes before the release is still refused.

**Tests.** `UnknownScopeTest.TheStatusNamesTheReservation` and `test_no_gateway_is_stopped_before_the_release_of_the_unknown_addresses` fail without the fix.
The tests that require an empty list of problems after a restore now release `_unknown` first.
The tester's script never releases `_unknown`, so its rollout now gets this refusal, and the script still exits with 1.

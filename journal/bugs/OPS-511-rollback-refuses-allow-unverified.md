# OPS-511: `rollout --allow-unverified` could not roll back to 0.2.1

**Found by** a model tester of upgrades. The rollback exited with 2 once the controllers ran 0.2.1.

**Cause.** Those controllers refuse the unknown field.

**Fix.** The drain is repeated without the field if it is refused as invalid. The controllers' versions change during a rollback, so a check at the start would not do. The expected-failure test assumed such a check; its replacement has a server that refuses the field.

**Cost.** A later gateway under controllers of 0.2.1 still demands its proofs, so such gateways must be rolled back first.

**Test.** `RolloutTest.OmitsAllowUnverifiedForAControllerThatRefusesIt`.

# GW-41: moves of a vswitch postponed a takeover

**Found by** a model tester that checked recorded histories, as a lead.

**Symptom.** Under consecutive moves of the vswitch, a takeover took 1.1 s instead of 0.7 s.

**Cause.** Each primary starts the takeover's delay again. It also does not know which outputs its predecessor has transmitted.

**Fix.** A planned handoff waits while the primary suspects a gateway, for at most 1 s. A repair does not wait.

**Cost.** Next to a dead gateway without a standby, a move takes up to 1 s longer.

**Test.** `GatewayFaultTest.MovesOfTheVSwitchDoNotPostponeATakeover` fails without the fix.

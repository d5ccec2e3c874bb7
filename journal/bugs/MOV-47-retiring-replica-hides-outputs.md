# MOV-47: a retiring replica hid the primary's outputs from a neighbor (fixed)

**Found by** `zinnia-simulator --routers --site-diversity --seed 6167` at d220e8f, one of the seeds of [MOV-35](MOV-35-site-diversity-seeds.md).

**Symptom.** The run lost 88 packets without a double fault.

**Cause.** A new primary was fetching its input from a neighbor, whose own primary then changed to a switch that still had a retiring replica of that vswitch.
The switch answered from the first replica with any part of the range. The retiring one had only the last 16 of 251 kB.
The primary had all of it, so the answer also said that nothing more would come, and the requester abandoned its holes. The first guess, a full queue of a router, was wrong.

**Fix.** `HostedVSwitch::find_outputs` answers from the replica whose part begins first.

**Cost.** A request examines each of the switch's replicas of that vswitch. Not measured.

**Test.** `RetiringHolder.DoesNotHideTheOutputsOfThePrimary` runs that seed, which fails on d220e8f and passes with only this fix added.
It is not a directed test, so other changes of the protocol can take the seed away from this case.

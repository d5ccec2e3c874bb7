# FN-54: a vswitch wrote its time records on its machine's clock (fixed before its release)

**How it showed.** In the simulator, a flow's entry expired at the last router of a ring after the first router had failed over with a backlog. In a chain, a policer dropped 793 of
800 conforming packets that a new primary had inherited.

**Cause.** A link's stream clock must continue wherever its sender moves. Attachments set that offset, but vswitches left it at zero. A successor thus sent its predecessor's
records with the readings of its own machine's clock, and their times were wrong by the difference of the two uptimes. All switches of one machine share a clock, and so did the nodes of the chain's tests.

**Fix.** `Primary::update_links` gives each sender the vswitch's own clock, which the log carries.

**Cost.** None.

**Tests.** `VSwitchChainTest.InheritedOutputsKeepTheirArrivalTimesOnEveryMachine` and `RingWatermark.KeepsAFlowBehindASaturatedRingLink` fail without the fix.
The nodes of every `VSwitchChainTest` now have clocks an hour apart.

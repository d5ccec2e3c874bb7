# MOV-37: after a change of primary, a ring retained its delivered packets (fixed)

**Found by** the simulator: seeds 333 and 1871 of [MOV-35](MOV-35-site-diversity-seeds.md).

**How it showed.** A slice stayed `degraded` for over 25 s after the last fault and the last packet. Each link of the ring retained 8 to 24 MB that had long been delivered.
Logging them literally saturated the link between the sites, which in seed 333 kept another slice `degraded`.

**Cause.** A new primary, or one whose ports have changed, pinned all input until its inherited outputs were freed. In a ring those wait, two hops on, for outputs that this same pin holds.
Only the literal copy broke that cycle. The first guess was that these seeds were merely overloaded; a dump of every link's offsets showed the cycle.

**Fix.** If such a pin lasts for 50 ms, the primary reads its log, 256 KiB per turn, and pins what each recipe needs. Those pins have no cycle, since a packet that closes a ring is logged literally.

**Cost.** One pass over the pinned log after a change of primary under a backlog. Not measured.

**Tests.** `InheritedPins.RingIsProtectedOnceItsBacklogIsDelivered` fails without the fix. `InheritedPins.KeepTheInputForASuccessor` loses 163 packets with the mutation `forget_scanned_pins`.

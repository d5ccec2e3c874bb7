# MOV-20: a router between two vswitches sent all its packets to each replica

**Found by** a model tester of the changes to links. The first fix of MOV-3 had caused it.

**Symptom.** Without a ring or a fault, a move across a link at 56% of its capacity lost 28,000 of 64,800 packets. With remote backups and
no move, 30% were lost.

**Cause.** A switch cannot see whether it is on a ring, so every router logged its transit packets literally.

**Fix.** The controller marks each link that closes a cycle, and only the packets that pass from a vswitch onto such a link are literals.
Slices without a cycle keep their configurations.

**Cost.** The traffic of one link of each ring still goes to the replicas of its ends. A ring that an earlier release has stored has no mark,
and so has MOV-3, until its next change.

**Test.** `Router.TransitRouterOutsideARingSendsNoPacketsToItsBackups` delivers 1,644 of 2,673 packets without the fix.

MOV-23 narrows the marks further, and MOV-27 marks stored rings.

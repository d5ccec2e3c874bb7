# MOV-23: an unused spare link made a router send its packets to each replica

**Found by** a model tester of the fix of MOV-20.

**Symptom.** With the spare link listed first, the used one closed the cycle. A planned move across a link at 56% of its capacity lost 43% of the packets.

**Cause.** Every packet from a vswitch onto the marked link was a literal, although one that comes from outside the cycle pins none of its links.

**Fix.** The controller marks the cycle's ports at its first vswitch, and only packets between two marked ports are literals.

**Cost.** Packets that really pass along the ring there still go to each replica. By reasoning, a path too narrow for those copies loses packets as in MOV-20.

**Test.** `Router.PacketsThatUseOneLinkOfARingAreNotSentToBackups`.

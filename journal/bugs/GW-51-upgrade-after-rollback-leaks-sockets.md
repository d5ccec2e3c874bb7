# GW-51: an upgrade after a rollback leaked sockets, and could reorder a port's input

**State.** Fixed.

**Found by** a model tester of the gateway fixes, as two leads. The fix of ISO-12 had caused it, and was never released.

**Symptom.** Each rollback and renewed upgrade in place added one socket per VXLAN port. With 850 ports, one packet of the 822nd was reordered, once.

**Cause.** Release 0.2.0 passes on the sockets and their filter, but not their owners, so every port got a new socket. A port for which the new filter had no room
changed to a shared socket, which was read before its former one. A test shows that; that it explains the one sighting is inferred.

**Fix.** The first assignment replaces the inherited filter, and then reuses the empty sockets. A shared socket waits for the older input of the unowned ones.
With 60 ports, the gateway had 631, 691 and 691 descriptors after three upgrades.

**Cost.** A socket that has input at the upgrade stays spare until the next assignment, so a port can have two.

**Tests.** In `VxlanIsolationTest`: `AnUpgradeAfterARollbackReusesSocketsAndKeepsTheOrder` and `APortThatLosesItsInheritedRuleChangesToASharedSocketInOrder`.

# FN-11: inserting a router port discards waiting fragments

**Found by** a model tester of tenant functions.

**How it showed.** 0 of 20 fragments arrived when a port was listed before theirs.

**Cause.** The key held the port's index.

**Fix.** It holds a hash of the port's name. A datagram that 0.2.0 began under
an index is continued; FN-21 has a mistake in that.

**Cost.** A router that moves to a switch of 0.2.0 does not complete the datagrams that are waiting at that moment.

**Test.** `LiveUpdateTest.InsertingARouterPortKeepsWaitingFragments`.

# GW-16: a restart in place behind a narrow link dropped packets

**Found by** a model tester that tried suspected bugs on real processes.

**Symptom.** Behind 20 Mbit/s, a restart dropped 307 packets with a queue at 80%, and 1,451 with one that used the reserve of earlier moves.

**Cause.** The successor started with a window of 2 MiB, which overflowed the link, and without the queue's reserve.

**Fix.** A restored link counts as a move for `QueueReserve`. That alone made both scripts pass, but five restarts in the test still
overflowed the link by 8,404 datagrams. `SavedPath` therefore also carries a reduced window.

**Cost.** One optional field. A restart from version 0.2.0 has only the reserve.

**Test.** `GatewayRestartTest.DoesNotOverflowANarrowLinkWithItsBacklog`, for the window. Its first version offered more than the test's links
carry, and lost packets before any restart. It now asserts that there is no earlier drop.

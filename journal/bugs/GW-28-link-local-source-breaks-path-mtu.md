# GW-28: a link-local first address broke path MTU discovery

**Found by** a model tester of the fabric's edge.

**Symptom.** With `fe80::1/64` first in `addresses`, a TCP transfer through a router delivered nothing.

**Cause.** "Packet too big" had the first address as its source, and the router drops link-local sources.

**Fix.** The first address that is not link-local is the source.

**Test.** `RoutedInterfaceTest.AnErrorHasNoLinkLocalSourceIfThereIsAnotherAddress`.

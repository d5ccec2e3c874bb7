# ISO-601: a gateway that started on another machine opened a socket that was reserved there

**Found by** a model tester of ISO-505's fix. Two tenants listened on 127.0.0.1:7000 of different machines. The first was deleted, and the second one's gateway
started on its machine. The first tenant's client reconnected, and 1,700 to 2,700 of its frames left the other slice.

**Cause.** Only `apply` checked reservations. A registration with another machine, network namespace or working directory also gives attachments new addresses.

**Fix.** The controllers refuse such a process, and its log names the attachment and the reservation. It registers after `zinnia release`.

**Cost.** The gateway's other tenants wait for that too.

**Test.** `RelocationTest.AGatewayCannotStartWhereItsSocketIsReservedForAnotherSlice` failed before the fix.

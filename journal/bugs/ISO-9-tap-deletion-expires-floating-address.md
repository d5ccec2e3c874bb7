# ISO-9: deleting TAP slices removed another tenant's floating address

**Found by** a model tester of gateways.

**Symptom.** After the deletion of 200 TAP attachments, the address was absent for 7.5 to 9.3 s, and its slice lost 11,419 to 14,354 packets.

**Cause.** Closing a TAP device took about 50 ms, on the thread that also renewed the addresses' lifetime of 2 s.

**Fix.** Floating addresses have a thread of their own. Each address has at most one waiting request, which a later one replaces.

**Cost.** One more thread in a gateway that has both kinds of port.

**Test.** `FloatingAddressTest.DoesNotWaitForTheSetupOfTapDevices`.

# GW-47: the check for a BGP session let a floating address expire

**Found by** a model tester of the gateway fixes. It was a regression from the second fix of GW-24, and never released.

**Symptom.** Beside 100,000 TCP sockets and without BGP, a gateway that was also the standby of four slices lost 8,130 of 17,107 ingress packets.

**Cause.** Each standby's probe read `/proc/net/tcp`, for 0.4 to 1 s, on the thread that renews addresses. Renewals behind it were discarded as outdated.

**Fix.** Probes have their own thread. The same case lost 0 of 14,438 packets.

**Cost.** One more thread.

**Test.** `FloatingAddressTest.DoesNotWaitForAProbe`.

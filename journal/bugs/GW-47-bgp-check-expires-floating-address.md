# GW-47: the check for a BGP session let a floating address expire

**Found by** a model tester of the gateway fixes. It was a regression from the second fix of GW-24, and never released.

**Symptom.** Beside 100,000 TCP sockets and without BGP, a gateway that was also the standby of four slices lost 8,130 of 17,107 ingress packets.

**Cause.** Each standby's probe read `/proc/net/tcp`, for 0.4 to 1 s, on the thread that renews addresses. Renewals behind it were discarded as outdated.

**Fix.** Probes have their own thread. The same case lost 0 of 14,438 packets.

**Cost.** One more thread.

**Test.** `FloatingAddressTest.DoesNotWaitForAProbe`.

## Slow netlink requests let no renewal finish

**Symptom.** On a loaded machine, `namespaces.floating_order` once lost 192 of 426 frames in a move that aborted correctly. That test ends its route when the source's address is absent.
The first guess was a wrong proof of the route, from the log of another test. Twelve further runs showed no absent address, so the cause below is an inference for that failure.

**Cause.** A renewal makes three netlink requests, and was abandoned 300 ms after its decision, even if the gateway had repeated that decision meanwhile.
The floating interface comes last, so slow requests never reached it, and the address expired.

**Fix.** A waiting request for the same mode extends the running one's deadline. A stall of about 2 s still removes the address.

**Test.** `SlowNetlinkTest` in `namespaces.underlay_fault` delays one request of each renewal by 400 ms.

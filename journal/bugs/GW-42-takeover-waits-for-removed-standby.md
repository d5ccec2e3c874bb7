# GW-42: a takeover waited for a standby that had been removed

**Found by** the [gateway stress](../audit.md#the-gateway-stress-on-one-machine).

**Symptom.** A gateway resumed after a pause of 1 s, and discarded its client's frames for 0.7 s more, until it took over itself. 760 packets were lost.

**Cause**, inferred from the record and reproduced in the test. A cordon removed the chosen standby between the reset and the offer. The primary repeated the offer for 500 ms.
It then waited 300 ms for a better successor, because the resumed gateway had not stopped its client and so counted as having none.

**Fix.** The offer ends when its recipient is no member any more, and a gateway that still serves the tenant takes over without that delay.

**Cost.** None known.

**Test.** `GatewayFaultTest.AGatewayThatResumesTakesOverAtOnceIfItsSuccessorWasRemoved` fails without the fix.

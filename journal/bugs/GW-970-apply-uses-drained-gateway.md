# GW-970: `apply` put an attachment on a gateway that was safe to stop

**Found by** a model tester, as a lead.

**Symptom.** After `zinnia drain gw1`, an update listed only gw1. It succeeded, gw1 got a lane, and the other lanes drained. The stop of gw1 then ended all traffic.
The drain's verdict had changed to `do not stop`, but its command had long returned.

**Cause.** If no allowed gateway was in service, `apply` took a cordoned one. That holds for fixed and movable attachments too, and for new ones.

**Fix.** `apply` refuses an attachment that would use a cordoned gateway without attachments. A gateway that still serves one has no such verdict, and its drain waits for the new attachment too.
The adoption of a running attachment after a restore is exempt.

**Cost.** A slice whose attachment has only drained gateways cannot be created until one of them is uncordoned.

**Tests.** `DrainedGatewayTest`, for each kind of attachment.

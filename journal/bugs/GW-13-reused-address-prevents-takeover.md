# GW-13: no standby took over if another gateway had the former one's address

**Found by** a model tester of links.

**Symptom.** Two gateways restarted with exchanged addresses. After 32 s no gateway forwarded for the attachment.

**Cause.** The primary judged the active gateway by the path to its address, where another gateway of the slice answered.

**Fix.** The primary also suspects a gateway that has sent no message about this attachment for 2.5 s while another gateway has. An active
gateway asks for a lease every second, in version 0.2.0 too, and any answer to the search ends the suspicion. Comparing incarnations was not
built: locations carry none, and it would miss a process that runs without the attachment.

**Cost.** One map update for each gateway message.

**Test.** `GatewayFaultTest.AStandbyTakesOverFromAReachableSwitchThatLacksTheAttachment`.

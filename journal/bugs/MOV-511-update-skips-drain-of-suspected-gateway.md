# MOV-511: an update skipped the drain of a working gateway (fixed)

**Found by** model testers of lanes and the clients' record. `apply` exited with 0 and lost 1,206 to 19,621 packets when one backup suspected a gateway that this controller
did not reach, or during the 50 ms of a restart in place.

**Cause.** Any suspicion of a disconnected gateway counted as proof that its packets were lost.

**Fix.** Only a new process under the gateway's name, or its deletion, is proof. The reports proposed to require the primary's own suspicion and 3.5 s of silence. That was rejected,
because a gateway that is paused or cut off for longer still holds its packets, and delivers them when it returns.

That alone refused the runbook's update after the loss of a site. A loss of state at the vswitch resets the link, so it is proof too if the gateway has been disconnected since before it.

**Cost.** An update that ends a link of a dead gateway waits 8 s and is refused, until the gateway has restarted or `--allow-packet-loss` is given.

**Test.** `LinkUpdateTest.IsRefusedWhileItsGatewayMayStillRun` fails without the fix.

**A model tester of the fix** found that the refusal also applies to a gateway that has exited after SIGTERM, and to one that never had the attachment.
Deleting the gateway is no remedy, since that is refused while it is in use. Such an update takes 8 s to fail, and needs `--allow-packet-loss`.

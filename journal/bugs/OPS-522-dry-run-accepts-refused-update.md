# OPS-522: `diff` and the dry run accepted an update that `apply` refused

**Found by** a model tester of answers. `apply -f DIRECTORY` applied the earlier files and then failed on an update that ends a link of lanes.

**Cause.** Only the code that drains links made that check, and a dry run did not reach it.

**Fix.** A dry run makes the same checks of closing links and excluded gateways, and takes `allow_packet_loss`. The command sends that parameter only after a refusal, so earlier controllers keep working, and `diff` lists the refusal as a loss of packets.

**Cost.** A dry run cannot foresee a drain that times out.

**Test.** `LaneDryRunTest.AnUpdateThatEndsTheLinkNeedsToAllowPacketLoss`.

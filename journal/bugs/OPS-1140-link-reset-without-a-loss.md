# OPS-1140: `link_reset` counted drops without a loss (open)

**Found by** two model testers of the client record. One run counted 3 and another 4, although every tracked packet arrived. Both had a drain of a disconnected switch; the second also had cut control connections, kills and lossless updates.

**Cause.** Untraced. Either the counter is wrong, or the drops were packets that the firewall would have denied. Six reruns, two with the same seed, did not repeat it.

# FN-15: NAT and load balancer entries outlast the documented bound (fixed)

**Found by** a model tester of tenant functions.

**How it showed.** Entries matched 0.8 s after a timeout of 48 s.

**Cause.** Like the firewall, they round deadlines up by 1/32 of the timeout, which the manual allows only there. So does
the NAT's IPv6 filter.

**Fix.** Their deadlines are at most two ticks (134 ms) late. A change of only the deadline is logged as the entry's slot, in a
new kind of section: 8 bytes per refreshed flow before compression. Every replica therefore has the exact deadline. A learner keeps a
refresh that overtakes the copy of its entry. Release 0.2.0 cannot read the section, so each switch states in its `Hello` whether it
does, and a primary rounds as before while any member does not.

Exact deadlines in the primary's memory alone were rejected on paper: each move and failover would lose them.

**Cost.** A flow of fewer than 7 packets/s refreshes on every packet. In `function_benchmark`'s NAT with a million flows, such a packet
took 130 ns, against 35 ns without a refresh (one run on a loaded machine). Backups apply each refresh. The end-to-end throughput was not
measured. The tester's script that defeated the first attempt loses no packet.

**Test.** `ExpiryBoundTest.NatAndLoadBalancerEntriesExpireOnTime`, the former expected failure, and `ExactExpiryTest`.

## The first attempt

It had the same deadlines, and logged whole entries.

**Why it was undone.** An active flow replicated its two entries up to every 134 ms, instead of 32 times per timeout. A flow of fewer than
7 packets/s wrote on each packet: 72 bytes of log at a NAT, and 136 at an IPv4 load balancer, before compression.
A model tester of links sent 30,000 packets/s in 20,000 flows through a real NAT with 16 Mbit/s to its backups. It lost 82,502 and 82,125 of
360,000 packets, and none without the fix. That is worse than the late expiry. Rounding down instead would expire live entries early.

The attempt added 3% to the log of `RepairProgress.FollowerOverItsCapacityKeepsTheLogForASlowBackup`, which had met the liveness limit by
0.6 ms and then missed it by 23 ms. That test measured its own log: from its first burst to the commit, the WAN carried 6.73 MB at
2.5 MB/s, so it was busy for 2.69 of 2.75 s. The WAN is now 10% faster after the crash. The lag and the limits are unchanged, and
the test still fails without the fix of MOV-22.

`RepairProgress.LargeCopyCostsAnotherSliceNoPacket` failed in one build with the attempt. Its 200,000 flows are now created faster than the WAN carries their log.
In a build that passed, the last packet waited 3.8 s, and the backup crashes 4.5 s after it is sent. With one backup, a packet that is uncommitted then waits for
the whole copy, as documented. The test now delivers those packets first, and `unlimited_repair_priority.mutation` shows that it still detects MOV-21.

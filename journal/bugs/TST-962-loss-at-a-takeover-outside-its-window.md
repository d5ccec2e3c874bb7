# TST-962: a seed lost packets just after a takeover's window (a defect of the checker, fixed)

**Found by** a model, in seed 25 of `--standbys` on a commit that never landed. The seed passes on the later commits, whose timing differs.

**Trace.** `gw0` crashed at 15.524 s. `gw1` reported its takeover at 15.600 s, and the primary reset the link at 15.606 s, counting 9 drops. Packets 2567 to 2573, sent towards `gw0` from 15.522 s on, were lost.
A move of the first vswitch had held them up until about 15.58 s.

**Cause.** The checker excuses the packets that it has seen leaving their gateway, and the next two. It read them in `Host::defer_datagrams()`, which is not offered the datagrams of a detour.
While a gateway's tunnel took one, a takeover at the other attachment was therefore allowed two packets, whatever the vswitch had sent to the lost gateway.

That seed 25 had a detour is inferred, because its commit is gone: of its 9 drops, exactly two were not reported.

**Fix.** The checker reads each datagram that a switch other than a gateway has decrypted. That is also stricter: a packet that has left its gateway but has reached no vswitch is no longer excused.

**A wrong guess.** The window was thought to end before the primary's reset. A primary commits that reset before it offers the link to a standby.
Only a controller's new epoch can precede it, after `StateLost` or in a drain with `--allow-packet-loss`.

**Cost.** None in the product.

**Test.** `Checkers.ExcuseTheLossAtATakeoverOfPacketsThatTookADetour` reported 19 packets without the fix.

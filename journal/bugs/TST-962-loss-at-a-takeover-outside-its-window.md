# TST-962: a seed lost packets just after a takeover's window (open)

**Found by** a model, in seed 25 of `--standbys` on a commit that never landed. The seed passes on the later commits, whose timing differs.

**Trace.** `gw0` crashed at 15.524 s. `gw1` reported its takeover at 15.600 s, and the primary reset the link at 15.606 s, counting 9 drops. Packets 2567 to 2573, sent towards `gw0` from 15.522 s on, were lost.
A move of the first vswitch had held them up until about 15.58 s.

**Inferred cause.** `DeliveryChecker::handle_link_reset` excuses the packets that have left their own gateway when the standby reports. Those that leave it in the next 6 ms are still queued for the crashed gateway, which the manual allows.

**Why the checker is unchanged.** The cause is not shown, and a wider window could hide a real loss. The window should end when the primary has the new epoch.

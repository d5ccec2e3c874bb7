# MOV-510: an update after a rebuild or a restore skipped the link drain (fixed)

**Found by** model testers of upgrades, lanes and the clients' record. `apply` exited with 0, and up to 5,743 packets were dropped as `link_reset`.

**Cause.** A link with an unconfirmed record could not be drained, because the switches may not have it, and the update then committed without a drain.
The links that end were also taken from the stored record, not from the running slice.

**Fix.** While any record of the slice is unconfirmed, the request compares its links and gateways with those that the switches report. If it ends one, it waits for
the confirmation for up to 8 s. An outdated or unknown slice is confirmed only by an `apply`, so that is refused at once, with the remedy.

Draining such a link was considered and not built: the fence that ends a failed drain travels in updates, which unconfirmed records do not get.

**Cost.** After a restore, reverting a slice to a file with other links takes two `apply` commands, or `--allow-packet-loss`.

**Tests.** Four tests of `LinkUpdateTest` fail without the fix. Three older tests reverted a slice's links right after a restore, and now pass `allows_packet_loss`; their expectations are unchanged.

# GW-37: a planned floating move lost about 1 s of pings (open)

**Found by** `namespaces.floating_address`, once, at a load average of 300 to 390 on 32 cores.

**Symptom.** The comparison of the captures lacked about 1 s of pings. The controller logged no takeover or abort during the moves.

**Cause (inferred).** A starved thread did not renew the address within its lifetime of 2 s. Stopping only the gateway's address thread for 3 s,
with ptrace, gives the same symptom: about 1 s of pings lost, and no takeover.

**Not fixed.** A paused gateway's address must expire within 2 s, and the kernel cannot tell that pause from a starved thread. A longer lifetime on `lo` alone
was rejected without a trial: another interface with the default `arp_ignore` would answer for a dead gateway's address. There is no test.

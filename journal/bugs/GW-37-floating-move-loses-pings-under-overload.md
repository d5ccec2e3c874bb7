# GW-37: a planned floating move lost about 1 s of pings (open)

**Found by** `namespaces.floating_address`, once, at a load average of 300 to 390 on 32 cores.

**Symptom.** The comparison of the captures lacked about 1 s of pings. The controller logged no takeover or abort during the moves.

**Cause.** Unknown. One guess: a starved thread did not renew the address within its lifetime of 2 s.

**Fix, cost and test.** None yet. It has not been reproduced.

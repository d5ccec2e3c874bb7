# GW-500: writing out a default deleted a TAP device (fixed)

**Found by** model testers of answers and of upgrades. Adding `all_active: false` closed the port: a TAP device was deleted with its addresses, and a stream lost
200 to 375 packets. The changelog's step `queue_delay_ms: 0` did the same on a gateway of 0.2.1.

**Cause.** A gateway compared encoded specifications. An `optional` field with its default, and a field that the release does not know, both change the encoding.

**Fix.** The gateway normalizes `all_active` and discards unknown fields before it compares. That does not help gateways that already run, so the controller also keeps
the stored presence of a false `all_active`, and omits `queue_delay_ms` from its updates at level 2, where every queue is FIFO.

Clearing a false `all_active` in `apply_defaults` was rejected: the next `apply` would then change the record of a slice that has the key, and a gateway of 0.3.0 would reopen the port.

**Cost.** None on the packet path.

**Tests.** `PortIdentityTest` finds every optional key by reflection. `EarlierGatewayTest.GetsNoKeyThatHasNoEffect` covers the controller. Both fail without the fix.

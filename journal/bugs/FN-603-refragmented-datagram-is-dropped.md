# FN-603: a router splits a datagram into more fragments than the next vswitch accepts (open)

**Found by** a model tester of the core. A router's port towards a meter had `mtu: 296`. A datagram of 60,000 bytes became about 220 fragments, and
the meter's vswitch dropped it as `fragment`. With `mtu: 576` it arrived.

**Cause.** The reassembler's limit of 128 fragments also applies to the slice's own.

**Proposed fix.** Refuse an MTU below 532 on a port whose peer is a vswitch.

# FN-603: a router splits a datagram into more fragments than the next vswitch accepts

**Found by** a model tester of the core. A router's port towards a meter had `mtu: 296`. A datagram of 60,000 bytes became about 220 fragments, and
the meter's vswitch dropped it as `fragment`. With `mtu: 576` it arrived.

**Cause.** The reassembler's limit of 128 fragments also applies to the slice's own.

**Fix.** The limit of 128 is that of the stored extents. Once they are in use, a fragment that directly follows one extends it, up to the 1,365 fragments that an MTU of 68 makes of the largest datagram.
Links keep the order, so a router's fragments always qualify. The entry's layout is unchanged, and an earlier release discards a datagram with more than 128, as before.

Refusing an MTU below 532 towards a vswitch was rejected: the manual allows it, and slices may have it.

**What remains (inferred).** IPv4 options that every fragment repeats can exceed 1,365 fragments below an MTU of 108.

**Cost.** A datagram can hold 0.8 MB of `limits.fragment_bytes` instead of about 0.15 MB.

**Test.** `RefragmentationTest.TheNextVSwitchAcceptsTheFragmentsOfEveryMtu` fails without the fix.

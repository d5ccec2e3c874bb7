# FN-41: a datagram is discarded if only its first fragment has long headers (fixed)

**Found by** a model's review of the manual, which stated it as a limit.

**How it showed.** A datagram in fragments of 560 bytes, the first with a routing header of 2,048 more, was dropped as `fragment`.

**Cause.** Every fragment left with the first one's headers. [ISO-6](ISO-6-fragments-stop-vswitch.md)'s fix bounded that growth by a discard.

**Fix.** Such a datagram's later fragments leave with the fixed IP header alone.

**Cost.** One store per packet.

**Test.** `FragmentGrowthTest.RepeatedHeadersAtMostDoubleADatagram` asserted the discard. It now requires an output of the input's size that a
firewall accepts. `Ipv4OptionsOfTheFirstFragmentAreNotRepeated` does the same for IPv4.

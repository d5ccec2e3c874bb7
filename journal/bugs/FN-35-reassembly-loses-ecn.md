# FN-35: reassembly loses congestion marks

**Found by** a model tester of tenant functions.

**How it showed.** A datagram whose second fragment had the ECN mark CE left without it.

**Cause.** The datagram took its header from the first fragment alone.

**Fix.** A mark on any fragment is copied to an ECN-capable datagram.

**Cost.** One small allocation per datagram.

**Test.** `RefragmentationTest.ACongestionMarkOnAnyFragmentIsKept` failed for both IP versions without the fix.

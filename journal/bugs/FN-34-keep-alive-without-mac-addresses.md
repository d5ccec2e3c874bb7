# FN-34: the keep-alive of an ended flow has no MAC addresses

**Found by** a model tester of tenant functions.

**How it showed.** The segment had zeros as both MAC addresses, so a bridged client would ignore it and get no reset while idle.

**Cause.** A flow kept no MAC addresses.

**Fix.** A flow's spare byte is an index into 255 replicated pairs of addresses. They are in a table that 0.2.0 has, under unused keys.

**Cost.** One more lookup per TCP flow. Beyond about 150 distinct pairs, a new one may replace another. The client of that one is reset
only when it next sends, and its keep-alive goes to another neighbor in the same slice.

**Test.** `DrainingConnectionTest.TheKeepAliveHasTheMacAddressesOfTheClient` failed without the fix.

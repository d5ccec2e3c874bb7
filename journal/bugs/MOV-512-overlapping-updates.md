# MOV-512: two overlapping updates lost packets without a count (fixed)

**Found by** a model tester of the clients' record: 90 to 152 packets in 100 to 300 rounds of two requests a few milliseconds apart.

**Cause.** A vswitch paused a link only if no request stopped it. The second request's stop therefore resumed a link that the first had paused, and its packets entered a link that had been reported as empty.

**Fix.** Safety: a link is paused if any stopping request does not stop it. That needs no order, so it also holds at a successor. Progress: a vswitch answers step 1 for one request at a time,
so the second stops no input until the first has ended or has not been renewed for 0.8 s. A request whose slice has changed meanwhile starts its drain again with a new ID.

Ordering the requests in the controllers was rejected, since they may be different ones. Gateways do not order requests: the two ends of one link could then disagree.

**Cost.** A request that follows a failed one waits up to 0.8 s. Two controllers that reach two vswitches in opposite orders both time out after 8 s, without having stopped traffic (inferred).

**Tests.** Both tests of `OverlappingDrainsTest` fail without the fix. The script lost none of 2,351,106 packets in 821 rounds, and all 2,463 updates succeeded.

Two attempts to show the race in the simulator passed without the fix. A second request that arrives after the first one's stop cannot finish step 1, since its link is paused.
The second attempt paused one controller around step 1, and never hit the window. The test now sends the closures itself.

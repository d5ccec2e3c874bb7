# GW-503: an `apply` that excluded the active gateway dropped frames (fixed)

**Found by** a model tester of outside assumptions. With a ready standby, a floating address lost about 264 frames, most of them uncounted.

**Cause.** The update ended the link and started another, although the attachment could move.

**Fix.** The request first starts an ordinary move to a gateway that both specifications allow, one attachment at a time, and waits for it. An aborted move refuses the update with its cause.
Only refusing was rejected, because removing a gateway from a list is an ordinary use. Two lists without a common gateway still interrupt the traffic, as `diff` says.

**Cost.** The moves and the drain share the request's 8 s. After that the update is refused, the move continues, and a second `apply` succeeds. An attachment that has moved stays there if the update then fails.

**Test.** Both tests of `ExcludedGatewayTest` fail without the fix.

**A regression of the fix,** found by a model tester of it. `apply` tried only the first remaining gateway, and was refused every time although another
could take the attachment. It now tries each: `ExcludedGatewayTest.EachRemainingGatewayIsTriedBeforeTheRefusal`. If every remaining gateway of the former
list is dead or cordoned, the update still needs `--allow-packet-loss`, and `diff` does not say so.

# OPS-530: a controller that was cut off from the switches refused valid requests for a second

**Found by** a model tester of answers. `apply`, `move` and `drain --dry-run` exited with 4, although two controllers reached every switch.

**Cause.** A refusal became 503 only after the view had been partial for 1 s. That delay exists so that work is not reassigned whenever a switch is lost.

**Fix.** Refusals and plans use `may_have_partial_view`, which is true as soon as another controller's record has fewer unreachable switches. Testing any single switch instead would let two controllers with different gaps both refuse to plan for ever.

**Cost.** A refusal or a plan just after the loss of a switch takes one more attempt.

**Test.** `CutOffControllerTest.DefersAValidMove`.

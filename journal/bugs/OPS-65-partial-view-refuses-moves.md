# OPS-65: a controller with a partial view refused possible moves

**State.** Fixed.

**Found by.** A model tester of operations, at ebb3eb9.

**Symptom.** `move` exited with 4 at a controller that was cut off from a gateway or from the backups, while another
controller could perform it.

**Cause.** Only `apply` turned such a refusal into 503.

**Fix.** Moves of vswitches and attachments use the same function, `defer_refusal`.

**Cost.** At such a controller, a justified refusal is 503 too, and the next controller repeats it.

**Test.** `PartialViewTest.MovesThatNeedTheMissingSwitchesAreLeftToAnotherController`.

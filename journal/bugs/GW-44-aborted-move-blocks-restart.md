# GW-44: an aborted floating move blocked a restart in place

**Fixed.** A model tester of crashes found it from the source of 7ed4113.

**Symptom.** In the test fabric, a target without a controller still refused to save its state 15 s after the abort. The temporary
process of a restart in place stops the gateway after 30 s of that.

**Cause.** Only a controller's update or a new view ended the attraction.

**Fix.** An attraction does not count as a move once its lease has been over for two address lifetimes.
At first one with held frames still blocked the handover. The successor now inherits them, and forwards or counts them when it learns the outcome.

A main process that has the controller's start of a move and not its end still refuses to restart, and continues unchanged, as [documented](../../docs/switch.md#restart-in-place).

**Cost.** A successor of 0.2.0 drops those frames uncounted.

**Tests.** `MissedAbortTest.*`. Each failed before its part of the fix.

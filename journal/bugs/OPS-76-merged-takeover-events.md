# OPS-76: merged takeover events (open)

**Found by** a model tester of clients, in repeated runs with a control.

**Symptom.** Two takeovers without a quorum raise one event, which names the wrong former gateway.

**Cause.** In `src/reconciler/attachments/gateways.cc`, inferred from the source.

**Tried.** No fix was finished. There is no test.

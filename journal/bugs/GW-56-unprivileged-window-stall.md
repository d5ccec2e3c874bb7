# GW-56: an unprivileged gateway stalled a TCP client after a short partition

**State.** Fixed.

**Found by** a model tester of the gateway fixes. The second fix of GW-19 had caused it, and was never released.

**Symptom.** A client reopened its window during a partition of 6.5 s. Output resumed 52 s later, and over 10,000 frames were dropped.

**Cause.** Each probe raises the kernel's backoff, even under a limit of 1 s. The gateway removed that limit in one step.

**Fix.** The limit doubles with each unanswered probe after the second. Output resumed after 3.2 s, without loss. Closing a connection restores the default.

**Cost.** None.

**Test.** `namespaces.unprivileged_stream`.

# GW-49: a busy qdisc blocked all VNI releases of a gateway

**Found by** a model tester of the gateway fixes. It was a regression from the second fix of GW-35, and never released.

**Symptom.** A gateway started while an unrelated, shaped interface carried TCP transfers. A deleted slice's VNI was still refused after 25 s.

**Cause.** `OrphanedOutput` waited until it saw each qdisc empty.

**Fix.** A qdisc also counts as drained once it has sent more bytes than it held at the start, and 5 s have passed. Each class's queue is followed separately.

**Cost.** The byte count is a proof only for a FIFO. The third fix of GW-35 covers other qdiscs.

**Test.** `test_the_release_does_not_wait_for_a_qdisc_that_is_never_empty` in `namespaces.vni_release`.

# GW-57: a busy pfifo_fast blocked every VNI release after a gateway's start

**State.** Fixed.

**Found by** a model tester of the gateway fixes. The third fix of GW-35 had caused it, and was never released.

**Symptom.** An unrelated interface was never idle when a gateway started. The VNI of a slice that was created and deleted later was still refused after 25 s.

**Cause.** The wait for an earlier process's output covered all attachments.

**Fix.** An attachment's record has its gateways' incarnations at its creation. A release by one of those does not wait.

**Cost.** The release of an older attachment still waits until that qdisc has been empty once. Its statistics do not show whether a band is starved.

**Test.** `test_a_busy_qdisc_delays_no_release_of_a_slice_that_is_newer_than_the_process` in `namespaces.vni_release`.

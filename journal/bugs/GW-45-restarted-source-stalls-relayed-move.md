# GW-45: a source that restarted during a relayed move stalled the ingress

**Found by** a model tester of takeovers. 7ed4113 has it too.

**Symptom.** Source and target reached each other only through the primary. The source had a backlog, was killed after the handoff, and restarted within a second.
20 s later the move was still armed and no ingress had passed, in 4 of 4 runs.

**Cause.** The primary reached the new process, and so gave no verdict. The target could not reach it, and so never learned that the backlog was gone.

**Fix.** A target that cannot reach its source queries it through the primary. It abandons the fetch if the answer has `lacks_link`.

**Cost.** A query per retry interval during such a fetch. A source of 0.2.0 does not set the field, and a restarted source answers only once a controller has sent it the attachment.

**Test.** `IngressBacklogTest.IsNotFetchedFromAnUnreachableSourceThatHasLostIt`.

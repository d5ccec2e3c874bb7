# OPS-534: the maximum of `queue_delay_ms` was not checked with one `gateway`

**Found by** a model reviewer of the validation, and shown by a model tester: `queue_delay_ms: 5000` was accepted for every TAP attachment.

**Cause.** The check followed the early return for fixed attachments.

**Fix.** It applies to every attachment. A stored slice keeps running, and needs a value of at most 100 at its next `apply`.

**Test.** `SliceValidation.LimitsTheQueueDelayOfAFixedAttachment`.

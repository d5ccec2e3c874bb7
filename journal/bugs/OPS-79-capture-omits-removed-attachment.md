# OPS-79: a capture omitted a removed attachment

**Symptom.** A capture omitted a removed attachment's buffered frames, and exited with 0.

**Cause.** The controller iterated over the slice's present attachments, not over the request's cursors.

**Fix.** A cursor without an attachment is an error. The error of any one attachment is returned only once the others' pages are
empty, so it costs none of their frames. An error field in the page was rejected, because existing clients would ignore it.

**Cost.** None.

**Test.** `test_a_removed_attachment_fails_the_capture_after_the_other_frames`.

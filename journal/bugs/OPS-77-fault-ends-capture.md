# OPS-77: a fault ended a capture

**Symptom.** A gateway's silence of 6 s, or 8 s without a quorum, ended a capture.

**Cause.** The command returned at the first error, although gateways keep a capture for 120 s.

**Fix.** It retries `UNAVAILABLE` for those 120 s, or until Ctrl-C. The cursors make the request idempotent. The controller
reads the other attachments meanwhile (OPS-79).

**Cost.** A capture whose gateway stays down fails after 120 s instead of 6 s, and prints why it waits.

**Test.** `test_a_capture_outlasts_a_silent_gateway`.

# OPS-76: merged takeover events

**Symptom.** Two takeovers without a quorum raised one event, which named the wrong former gateway.

**Cause.** The controller compared the active gateway with the stored one, and assumed one takeover between them.

**Fix.** Each gateway reports its last 16 takeovers, with the epoch and the address that each replaced. The controller merges the
reports by epoch and stores one entry per takeover. A report also proves the takeover of the gateway that it replaced, which may
have died before it could report. If that one's predecessor cannot be derived, the event says "an unknown gateway".

Rejected: counting the difference of epochs. A takeover that no standby claims also uses an epoch. Logging the history in the
vswitch would be complete, but changes the log format for the text of an event.

**Cost.** Up to 16 entries in an attachment's status. Controllers of level 2 ignore the fields.

**Test.** tests/monitoring/test_takeover_events.py.

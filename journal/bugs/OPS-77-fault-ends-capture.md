# OPS-77: fault ends capture (open)

**Found by** a model tester of clients, in repeated runs with a control.

**Symptom.** A gateway's silence of 6 s, or 8 s without a quorum, ends a capture.

**Cause.** In `src/cli/capture_command.cc`, inferred from the source.

**Tried.** One change for OPS-77 to 79 failed its own test of a removed attachment, and was left out. There is no test.

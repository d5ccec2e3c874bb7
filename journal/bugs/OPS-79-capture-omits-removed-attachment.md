# OPS-79: capture omits removed attachment (open)

**Found by** a model tester of clients, in repeated runs with a control.

**Symptom.** A capture omits a removed attachment's buffered frames, and exits with 0.

**Cause.** In `src/controller/inspection.cc`, inferred from the source.

**Tried.** One change for OPS-77 to 79 failed its own test of a removed attachment, and was left out. There is no test.

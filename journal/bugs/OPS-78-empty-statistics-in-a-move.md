# OPS-78: empty statistics in a move (open)

**Found by** a model tester of clients, in repeated runs with a control.

**Symptom.** During a move, statistics can briefly show no flows and no counters.

**Cause.** In `src/controller/switch_queries.cc`, inferred from the source.

**Tried.** One change for OPS-77 to 79 failed its own test of a removed attachment, and was left out. There is no test.

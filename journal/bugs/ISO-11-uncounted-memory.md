# ISO-11: some tenant memory counts against no limit (open)

**Found by** model testers of functions, access and links.

**How it showed.** By reading: 16 NATs with the largest `log_records` hold about 8 GB outside `limits.memory_bytes`.
Chained load balancers' health checks once created 10 million entries in 12 s.

**Cause.** Mapping logs, compiled configurations and rule names are not charged to the slice. Checks open direct flows
in other load balancers.

**Fix.** None was tried. A refusal belongs in the validation of an update, and must leave stored slices valid.

**Test.** `FunctionKnownBug.TheMappingLogExceedsTheMemoryLimit`, an expected failure, covers the log only.

# ISO-11: some tenant memory counts against no limit

**Found by** model testers of functions, access and links.

**How it showed.** By reading: 16 NATs with the largest `log_records` hold about 8 GB outside `limits.memory_bytes`.
512 load balancers took 860 MiB that no report showed. Rule names of 2.5 MB overflowed a switch's queue of load reports.
Chained load balancers' health checks once created 10 million entries in 12 s.

**Cause.** Mapping logs, compiled configurations and rule names were not charged to the slice. Checks opened direct flows
in other load balancers.

**Fix.**

- The controller estimates the memory of each vswitch's settings, and refuses a tenant's update that raises it above the limits.
  Operators are exempt, since they set the limits, and so are stored settings. Switches refuse nothing, so stored slices run.
- The logs of a vswitch stop growing at `limits.memory_bytes`, and an `apply` that asks for more is refused. A log that is
  already longer keeps its length, so an upgrade discards no record.
- A switch reports the estimate in its own memory and in each vswitch's, so placement counts it.
- Statistics show a rule name of more than 128 bytes as the rule's index.
- A TCP check's port follows from its sequence number, also in 0.2.0. A load balancer opens no direct flow for such a SYN or its
  SYN-ACK. A client's handshake that matches by chance opens the flow with its third segment.

**Cost.** Under a `memory_bytes` of less than 8 MiB per NAT, the default log is shorter. The estimate is derived from the
data structures, and was not compared with the heap. A firewall or a meter between a load balancer and its backends still has a
flow for each check, within `limits.flows`.

**Test.** `SettingsMemoryTest`, `MappingLogBoundTest`, `ConfigMemoryTest`, `RuleNameBoundTest` and `HealthCheckBoundTest`.
Each of their tests failed without the fix.

This fix caused [ISO-19](ISO-19-stored-log-records-block-apply.md) and [ISO-20](ISO-20-long-log-blocks-tenant-updates.md).

# ISO-503: a router's queues fill its backups' switches

**Found by** a model tester of stress.

**How it showed.** Behind a client that did not read, two switches with the backups of six shards held 768 MiB each, with a capacity of 128 MiB.

**Cause.** A router logs its outputs literally, so each backup retains the whole queue. The limit read only the allocator of the primary's switch.

**Fix.** From feature level 4 on, a backup's acknowledgement says that its switch is over its capacity. A router's queues then hold 4 MiB, as when the primary's is.

**What remains (inferred).** The replies that a vswitch without a router originates are literal too, and only its primary's switch limits them. Limiting every vswitch would shorten the queues of slices that take no memory at the backup.

**Cost.** While the switch of a backup is full, a router drops packets after a shorter wait.

**Test.** `BackupMemoryTest.ABlockedRouterPortStopsAtTheCapacityOfABackup` fails without the fix.

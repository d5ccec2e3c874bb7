# MOV-12: stalls in the simulator (open)

**Found by** the simulator; see [its findings](../simulator-findings-v2.md).

When a backup is lost while the other lags behind a narrow link, traffic waits until that one has caught up. `KnownBug.LossOfTheNearBackupStallsTraffic` shows it. No fix was tried.
Limiting the lag would slow a slice to its narrowest backup path.

The copies of repairs [no longer use the background window](MOV-9-repair-yields-to-packets.md). Seeds 1096, 654, 9743 and 415 replay only on their own commits, so it is unknown whether that ends their stalls.
Planned copies at 10% of loss are unchanged.

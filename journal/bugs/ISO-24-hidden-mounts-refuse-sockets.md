# ISO-24: `apply` refused distinct sockets below hidden mounts

**State.** Fixed.

**Found by** a model tester of the gateway fixes. The third fix of ISO-5 had caused it, and was never released.

**Symptom.** Two chroots were bind mounts of one directory, each with its own tmpfs for sockets. The second slice was refused.
With 1,000 mounts that changed five times a second, the store also grew by 4 MB/s.

**Cause.** The comparison used every mount above a path, and the controller stored every change.

**Fix.** A gateway reports only visible mounts, and the longest prefix decides. The table is stored at most once a minute. The database then stayed at 3 MB for 40 s.

**Cost.** While a gateway is down, `apply` can miss the mounts of its last minute.

**Tests.** `namespaces.bind_mount` and `ClaimsTest.AChangingMountTableIsStoredOncePerMinute`.

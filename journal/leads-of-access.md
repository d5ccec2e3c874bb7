# Leads of access control and input limits

A model tester noted these at 7ed4113, and a model reviewer settled them. Each run used real processes, once, on a loaded machine.

| Lead | Verdict |
|---|---|
| RST-11 with three controllers, and many slices of moderate size | No failure. With 1,200 slices of 12,000 prefixes, a backup of 1.0 GB took 31 s. All controllers served reads 41 s after a kill of one, and 154 s after a kill of all, with 1,200 primaries. At that moment, one still listed the other two as unreachable; the run ended there. |
| Compiled settings and `log_records` count against no limit. | Fixed: [ISO-11](bugs/ISO-11-uncounted-memory.md) |
| Long load reports exceed the silence timeout. | Reproduced, and partly fixed: [ISO-25](bugs/ISO-25-rule-counters-disconnect-switch.md) |
| `--insecure=` and `--store-restore ""` | Fixed: [OPS-9](bugs/OPS-9-unchecked-values.md) |
| `--mtu 01500` and `--advertise HOST:0` | Reproduced and fixed: [OPS-70](bugs/OPS-70-switch-options-misread.md) |
| A line break in `--site` | It applies literally. The API, `zinnia get switches` and the metrics escape it. |
| `flows?vswitch=` and `limit=` count as absent. | Reproduced, and unchanged. The manual's rule on empty values covers slices and scenario files, and its table of routes shows this form. The command line of 0.2.0 sends `vswitch=`, so a refusal would break it. docs/api.md now says so. |
| `move.backups` with a repeated name | It succeeds only if the vswitch already has that primary and that backup, and then moves nothing. A real move gets 409. |
| `status` keeps a problem during the replacement of an expiring authority. | Reproduced: [SEC-24](bugs/SEC-24-authority-replacement-wait.md) |
| The dashboard in a browser | tests/web covers it. |
| An external etcd | No failure. Three controllers used one etcd with the documented options and TLS. Four moves, a kill of etcd and a controller, and a backup lost none of 2,354 packets. No test covers this mode. |
| A tenant's updates fill the quota of 8 GiB. | **Not run at that size**, for lack of disk space. With a quota of 24 MiB, [every alarm was cleared](leads-of-the-store.md) without a loss. In one later run, direct writes of 8 MB filled a single member's 8 GiB in 437 s, and other writes then stopped for 5.1 s. Three members, and a tenant's `apply`, were not run at that size. It is listed as RST-1260. |

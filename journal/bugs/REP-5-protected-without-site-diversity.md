# REP-5: a slice is protected although `site_diversity` is not in effect

**Found by** model testers of operations and of replication.

**How it showed.** After an update turned the setting on, `apply --wait` returned before the copy, or all replicas stayed in one site for good. The site's loss lost every flow.

**Cause.** The health ignored sites, and a repair refused a remote set with fewer backups than the local one.

**Fix.** A backup in the acting primary's site makes the vswitch `degraded`. One remote backup replaces two local ones, as for a new slice. It gets no local second backup:
two of three members in one site would be a majority, and its loss would stop the vswitch.

**Cost.** After an election into the backups' site, the vswitch is degraded until the failback.

**Tests.** The two `ProtectionTest.SiteDiversity*` cases fail without the fix.

# RST-505: after a restore, `recover --site` chose the wrong vswitches (fixed)

**Found by** a model tester of upgrades. It emptied a healthy vswitch that had left the site after the backup, omitted one that had entered it, and printed only an error after it had recovered others.

**Cause.** It selected by the stored placement, and took every unconfirmed vswitch for a waiting one. The client discarded its list when a later round failed.

**Fix.** For an unconfirmed vswitch, the neighbors' link decides if it has a later epoch than any placement, and otherwise the newest reported placement. One that a majority reports is not waiting.
A link to an address that no registered switch has selects nothing. The command prints the recovered vswitches before an error.

**Cost.** The request reads every vswitch's record once.

**Tests.** Both tests of `SiteRecoveryTest`, and `SiteRecoveryCommandTest`, fail without the fix.

# RST-43: a restore locks out a switch process that was once replaced (open)

**Found by** a model tester of the controller fixes. The fix of RST-38 caused it.

**How it showed.** A process was refused as replaced, and registered again after its replacement's deletion. After the restore of a backup older than that process, it could not register. Its log asks for a restart.

**Cause (inferred).** `SwitchDaemon::is_replaced_` is never cleared.

No fix has been tried, and no test shows it. Clearing the flag on any ordinary message would trust a controller that lags behind the replacement. RST-38, which stopped a slice, is the worse bug.

# RST-503: a restore interrupted detours for 2 s (fixed)

**Found by** a model tester of upgrades and restores. If the relays had restarted since the backup, traffic on a detour stopped for 2 s, and 3,950 packets overflowed.

**Cause.** The controllers derived tickets from the relay secrets in the backup, which replaced the working tickets until the relays had registered again.

**Fix.** The candidates are not updated while a lost registration may be about to be repeated.

**Cost.** For at least 1.5 s after a controller loads a store that was ever restored, a new tunnel gets no candidates from it.

**Test.** `RelayTicketsTest.RestoreSendsNoKeyOfARelayThatHasRestartedSinceTheBackup` fails without the fix.
The tester's script now holds, with no delay.

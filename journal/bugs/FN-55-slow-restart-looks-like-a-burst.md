# FN-55: the packets of a slow restart in place were a burst at a policer (fixed)

**How it showed.** On real processes, a gateway with a backlog of several seconds restarted in place three times. A policer with a burst of 100 ms of the traffic dropped 140 and 157 conforming packets in two runs.

**Cause.** The successor recorded a pause that ended when it *began* to load its state, and only frames that it read within 20 ms of that time got the pause's range of arrival times. Loading the queues took longer.

**Fix.** The successor starts its `PauseDetector` as overdue, so the pause ends at its first poll. The same two runs then dropped nothing.

**Cost.** None.

**Test.** `PolicedFabricTest.ASlowRestartInPlaceDropsNothing` loses 70 of 80 packets without the fix.

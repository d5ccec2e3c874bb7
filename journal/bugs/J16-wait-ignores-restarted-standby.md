# J16: `wait slices` returned before a restarted standby could take over (fixed)

**Found by** a model's review of the journal. A gateway restarted 0.1 s before the controllers lost their quorum, and took nothing over in 30 s, although the wait had returned.

**Cause.** The wait covered only the standbys that the attachment's record names. A restarted gateway enters that record two writes after it connects: its registration, and the change of the members.
On real processes, 1 of 12 restarts showed a protected slice with a connected gateway that was neither a standby nor awaited. That this window caused the original case is inferred.

**Fix.** `outdated_standbys` also lists a gateway whose connected process is to become a member. `wait slices` and `apply --wait` already wait for that list. 0 of 24 restarts showed the window afterwards.

**Cost.** None. A gateway that has not connected yet is still not awaited; `wait switches` does that.

**Test.** `PartialViewTest.RestartedStandbyIsOutdatedBeforeTheStoreNamesItsProcess` fails without the fix.

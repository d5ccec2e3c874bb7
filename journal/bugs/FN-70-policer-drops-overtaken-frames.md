# FN-70: a policer dropped conforming frames that others had overtaken

**How it showed.** An overloaded slice with a burst of 12 ms lost 15 conforming frames at its policer.

**Cause.** The fair queue wrote each frame's own arrival time, so times fell along the link. The policer's rules for merged input approximate that case with a short history.

**Fix.** A frame's time record is now a range: from the arrival of the oldest frame that still waits, to the newest arrival that has entered the link. Both bounds rise. Any run of frames on the link arrived
between the first one's lower bound and the last one's upper bound. If the arrivals conformed, the run therefore fits the burst plus the rate over that time, which is the condition under which the policer's earliest
feasible charge succeeds. That holds for any sizes and for each subscriber. The flag that selected the rules for merged input is gone.

**Cost.** A subscriber can use the rate that it left unused while the oldest frame waited. The long-term rate is unchanged.

**Tests.** `APolicerAdmitsConformingFramesThatWereOvertaken` had 15 drops, and has none. `APolicerKeepsItsRateForFramesThatWereOvertaken` checks the other side.

# ISO-27: a restart in place or an early move skipped the flush of a floating address

**Symptom.** A host's neighbor queue held 50 frames for a floating address that no gateway had. The next slice with that address received all 50 if its standby
restarted in place before an early takeover, or if the attachment moved while its first gateway was detached from the segment.

**Cause.** The first gratuitous ARP that reaches the host releases that queue, and the port that sends it must drop its input meanwhile. A restart in place did not save that duty.
The target of a move never had it, because it assumed that the source's announcement had reached the host.

**Fix.** The state is now one class, `RemoteQueueFlush`, and part of `SavedPort`. A move starts only when the source has finished its flush, and has either
an answer from its next hop or a port that is 4 s old.

A flush at the target was rejected without a trial. It would drop the present tenant's frames in every move during a slice's first 4 s.

**Cost.** A move in those 4 s waits for one ARP exchange at the source, or for their end if the source gets no answer. Its pause is unchanged.

**Tests.** In `namespaces.tenant_path`: `test_a_standby_still_drops_those_frames_after_a_restart_in_place` and
`test_the_target_of_an_early_move_gets_no_frame_that_waited_for_the_address`. Both fail at 558fa266.

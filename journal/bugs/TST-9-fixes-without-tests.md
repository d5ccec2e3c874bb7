# TST-9: fixes without a test

**Found by** a review of the journal.

| Fix | State |
|---|---|
| `find_transmitted_end` | `TransmittedEndTest` has a trimmed queue and a hole. Each case crashes without its condition. A hole of 5,000 bytes did not show the fault; one of four pages does. |
| 14b6f71 | `RecoveryTest.LogWithInputThatANeighborsRecoveryDiscardedIsNoSurvivor` fails without `holds_discarded_input`. The commit's condition on unchanged neighbors was not checked. |
| `HoleState::kAbandoned` in a draining primary | `HandoffState.DrainingSourceAbandonsNoHole` sets that state and reads it after a handoff. It fails with `abandon_holes_while_draining.mutation`, but shows no lost packet. |
| The relay deadline | `RelayDeadlineTest` gives a sender relayed bytes with a hole, and checks when the deadline starts, what postpones it, and the retransmission. Both cases fail if the deadline is ignored. `assume_flight_on_continuing_ports.mutation` restores the call that cancelled it, and `Retention.GapIsSkippedAlthoughARepairHandsOffMeanwhile` then stalls. No script produces the race of the two handoffs itself. From the source, the deadline runs only while the queue has a hole; otherwise the stream adopts the bytes and retransmits them. A script with lost outputs, a double fault and a second handoff was built and dropped: that handoff came after four round trips, the deadline ends after about three, and the mutant passed. |
| b7ec637 | `MemberMaintenanceTest.OnlyOneOfTwoVotersRestartsAfterAlmostSimultaneousTrustChanges` gives the decision the reports of that race, and fails without the wait. |

# ISO-18: the remote endpoint's ARP queue reached the next tenant

**Found by** a model tester of the gateway fixes, as 128 crossed frames in one random reassignment.

**Symptom.** A host sent 128 VXLAN packets to a floating address that no gateway had. A slice that got the address and the VNI at once received
all of them. After a wait of 3.5 s it received none.

**Cause.** They waited in the sender's own neighbor queue, which the gateway's announcement flushed. That this also explains the first sighting is inferred.

**Fix.** The packets leave the remote machine after the release, so no gateway can tell them from the next tenant's. The controller therefore keeps a VXLAN claim
for 4 s after it has seen a gateway confirm the release or restart. That also covers a fixed `listen` address, whose ARP replies an underlay fault can stop.
The time is in memory, so a restarted controller waits again. A delay at the new port was rejected without a trial: a gateway does not know that an address was
reassigned, so every restart would wait too.

**Cost.** An `apply` that needs a VXLAN address released in the last 4 s waits for the rest of them.

**Remaining.** An endpoint that queues for over 4 s, which is not Linux's default: VXLAN has no field that would date a packet.
`zinnia delete switch` frees that gateway's claims at once, and a controller of 0.2.0 has no quarantine.

**Tests.** `test_the_next_tenant_gets_no_frame_from_the_remote_arp_queue` in `namespaces.tenant_path`, and
`ClaimsTest.AnApplyWaitsUntilTheRemoteEndpointHasDroppedTheFormerTenantsPackets`. `test_known_bug_iso_18_a_slice_gets_a_frame_from_the_remote_arp_queue` shows
what remains: a slice gets a frame that was queued before it existed.

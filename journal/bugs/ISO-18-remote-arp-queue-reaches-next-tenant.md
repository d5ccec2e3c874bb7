# ISO-18: the remote endpoint's ARP queue reached the next tenant

**State.** Fixed at feature level 3.

**Found by** a model tester of the gateway fixes, as 128 crossed frames in one random reassignment.

**Symptom.** A host sent 128 VXLAN packets to a floating address that no gateway had. A slice that got the address and the VNI at once received
all of them. After a wait of 3.5 s it received none.

**Cause.** They waited in the sender's own neighbor queue, which the gateway's announcement flushed. That this also explains the first sighting is inferred.

**Fix.** The packets leave the remote machine after the release, so no gateway can tell them from the next tenant's. The controller therefore keeps a VXLAN claim
for 4 s after it has seen a gateway confirm the release or restart. That also covers a fixed `listen` address, whose ARP replies an underlay fault can stop.
The time is in memory, so a restarted controller waits again. A delay at the new port was rejected without a trial: a gateway does not know that an address was
reassigned, so every restart would wait too.

**Cost.** An `apply` that needs a VXLAN address released in the last 4 s waits for the rest of them.

**Second fix.** The quarantine missed an endpoint that queues for longer, or whose former tenant sent until just before the next `apply`. A floating port that opens as the
active one now drops its input until the renewal after its first gratuitous ARP, which empties the remote queue. It reports itself as opening meanwhile.
That takes about 250 ms, also after a restart without a takeover. A model tester then paused the first gateway, so that a standby announced first and passed 50 frames.
A takeover within 4 s of the port's opening now drops its input too. `zinnia delete switch` keeps the quarantine (GW-35).

**Why no gateway can fix the rest.** An endpoint that is cut off during the announcement, or a shaper, can hold a packet for any time. When it arrives, it has the same
bytes as one that the next tenant has just sent, because VXLAN has no field that dates it. A gateway must deliver the latter, and so delivers both.

**Third fix.** That argument was wrongly taken to exclude any fix. The controller chooses to reuse the address, and now [reserves](../address-reservations.md) it until
`zinnia release`. The cost is that command.

**Tests.** `ClaimsTest.AnApplyWaitsUntilTheRemoteEndpointHasDroppedTheFormerTenantsPackets`, and in `namespaces.tenant_path`:
`test_the_next_tenant_gets_no_frame_from_the_remote_arp_queue`, `test_a_slice_gets_no_frame_that_waited_for_its_floating_address` and
`test_no_other_slice_gets_an_address_whose_frame_waits_during_a_partition`.

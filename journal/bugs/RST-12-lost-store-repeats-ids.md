# RST-12: after the loss of a store, a late gateway joined two tenants

**Found by.** A model tester who followed up the other testers' leads.

**Symptom.** Of 100 packets each, 40 to 60 reached the other tenant.

**Cause.** The new store repeated the lost one's IDs. The late gateway registered, and applied the new slice's update to
the old slice's attachment.

**Fix.** The gateway is left alone (RST-8). That alone fails once the new store is rebuilt, because the lost one then
looks like its own earlier generation. So a new store also draws two independent 31-bit offsets, for slice IDs and for
endpoint and link IDs. A switch refuses an update unless both IDs match.

**Cost.** Such IDs have ten digits. By calculation a link header grows by up to 9 bytes, less than after any rebuild.

**Test.** `OutdatedStoreTest.GatewayOfALostStoreGetsNoUpdateUnderARepeatedId`,
`test_late_gateway_of_a_lost_store_serves_only_its_former_tenant` and `test_new_store_repeats_no_id_of_a_lost_one`. The
tester's script waits for the gateway to register, which no longer happens; the second test replaces it.

**Rejected.** Starting every store at the Unix time, which relies on clocks and gives operations 19-digit IDs. A store
ID in every message, which switches of 0.2.0 would not check.

# ISO-18: the remote endpoint's ARP queue reaches the next tenant (open)

**Found by** a model tester of the gateway fixes, as 128 crossed frames in one random reassignment.

**Symptom.** A host sent 128 VXLAN packets to a floating address that no gateway had. A slice that got the address and the VNI at once received
all of them. After a wait of 3.5 s it received none.

**Cause.** They waited in the sender's own neighbor queue, which the gateway's announcement flushed. That this also explains the first sighting is inferred.

**Not fixed, and no fix was built.** These packets leave the remote machine after the new claim began, so the gateway cannot tell them from the new tenant's.
Delaying each reassignment by 3 s would cover Linux's default only. docs/attachments.md states the operator's part.

**Test.** `TenantPathTest.test_known_bug_iso_18_a_slice_gets_a_frame_from_the_remote_arp_queue`.

# GW-35: a former tenant's frames left the neighbor queue after the release of its VNI

**Found by** a model tester of the gateway fixes. 7ed4113 has it too.

**Symptom.** The remote endpoint was down while one slice was deleted and another got its VNI, and returned within 3 s. It then received
79 or 80 frames of the first slice, after `apply --wait` of the second.

**Cause.** The gateway confirmed the release when it closed the port. The datagrams of a closed socket stay in the kernel's queues.

**Fix.** `ClosedPorts` keeps such sockets, and defers the attachment's status until the kernel has sent or dropped their output. A restart in place waits for that too.
Deleting the neighbor entry was rejected without a trial: it needs `CAP_NET_ADMIN`, drops other tenants' frames, and leaves the qdisc's.

**Cost.** While the remote endpoint is down, the release takes up to 3 s longer, so an `apply` that needs it may be refused once.

**Remaining.** The wait ends after 10 s, so that a stalled device cannot hide an attachment's status. From the code: a crash of the gateway also ends it, and after
a change of the VNI so does a new connection to a controller, whose first report has every status.

**Tests.** In `namespaces.vxlan_isolation`: `test_no_frame_leaves_the_neighbor_queue_after_the_release_of_its_vni`, and
`test_known_bug_gw_35_a_frame_that_waits_over_ten_seconds_outlives_the_release` for what remains.

# MOV-43: probes of dead machines filled the tunnel's send buffer (fixed)

**Found by** a model tester of links, as a lead from the source.

**Symptom.** Real switches had the send buffer of 416 KiB that a `net.core.wmem_max` of 212,992 allows without `CAP_NET_ADMIN`; a preloaded library applied that cap.
Twelve gateways on their subnet died. An unrelated slice then stalled repeatedly for up to 2.3 s, and lost 1,821 of 43,347 packets. With two dead gateways, or without the cap, it lost none.

**Cause.** Datagrams wait for up to 3 s behind an unresolved ARP entry, and are charged to the socket meanwhile. Sends to all other peers then fail.

**Fix.** An unreachable peer gets no datagram while the buffer is half full. Two reruns lost nothing, and delayed no packet by over 8 ms.

**Cost.** While that half is full, a peer that returns is noticed later. Not measured.

**Test.** `test_probes_of_a_dead_machine_leave_send_buffer_for_other_peers` in `tests/namespaces/underlay_fault_test.py` times out without the fix.

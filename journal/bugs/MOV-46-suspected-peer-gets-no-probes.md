# MOV-46: beside dead machines, a briefly suspected peer got no more probes (fixed)

**Found by** a model tester of the data plane, in the fix of [MOV-43](MOV-43-dead-peers-fill-the-send-buffer.md).

**Symptom.** The switches had send buffers of 416 KiB, and 4 to 24 unrelated gateways were dead. A healthy gateway was cut off for 100 ms.
27 of 97 cuts caused a takeover, and they lost 21,384 packets.

**Cause.** No unreachable peer got a datagram while the buffer was half full, and the probes of the dead machines kept it there.

**Fix.** A peer that was heard in the last 4 s may use three quarters of the buffer. That is two probe intervals of an idle path.
It also covers a peer that returns, whose own probes arrive. With a first value of 2 s, the tester's script lost nothing in 75 cuts.

**Cost.** Reachable peers are left a quarter of the buffer instead of half, if machines lose their ARP entries within 4 s of their last datagram.
Until those datagrams expire, a cut can still have the former effect. That was not measured.

**Test.** `test_a_briefly_cut_peer_is_probed_while_a_dead_machine_fills_its_share` in `tests/namespaces/underlay_fault_test.py` times out without the fix. It passed 24 of 24 runs with it.

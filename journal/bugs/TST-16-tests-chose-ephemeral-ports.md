# TST-16: tests listened on an ephemeral port of a shared address

**Symptom.** `ManyVxlanPortsTest.AFloodOfOneOfAThousandVnisDropsNoFrameOfAnother` could not listen on UDP port 57523, once, in a full run.

**Cause.** The fixture bound a socket to 127.0.0.1 with port 0, and assumed that this port was then free on a second, fixed
loopback address. A bound port excludes only its own address and the wildcard. Each VXLAN attachment binds its send sockets to
ephemeral ports of its `listen` address, so a concurrent test with 1,000 attachments could hold the chosen one.

**Fix.** A test reserves a loopback subnet with the lab's lock, and listens below the ephemeral range. `tests/packets/loopback.py` takes
the same lock in Python. The same mistake was in the fixtures of `vxlan_attachment_test.cc`, `test_attachments.py` and `test_ports.py`.
`switch_group.py`, `local_audit.py` and `test_separate_machines.py` chose a subnet without a lock. The other tests bind port 0 and keep the socket.

**Cost.** None.

**Test.** With eight copies of `ManyVxlanPortsTest.*` at once, 1 of 60 failed with that error before the change, and 0 of 60 after it.
That sample is small: the argument is that no other socket can have the address.

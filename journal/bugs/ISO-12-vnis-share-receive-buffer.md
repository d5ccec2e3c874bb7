# ISO-12: VNIs of one remote endpoint share a receive buffer

**State.** Fixed for up to 2,043 ports of one `listen` address. A further port is refused.

**Found by** a comparison of the documented limits with the promises. See [packet-thread-stalls.md](../packet-thread-stalls.md).

**Symptom.** In the test, 42 MB for one VNI arrive before the gateway reads, and the kernel drops another VNI's next frame.

**Cause.** The remote address alone selects one of a `listen` address's 13 sockets, and a slice's rate limit applies only after the read.

**Fix.** `VxlanQueues` adds one socket for each port to the reuseport group, and generates a classic BPF filter that selects it by VNI
and remote address. Closing a socket would renumber the group, so a released one is reused. A port that is inherited from 0.2.0 gets its socket
after the commit of the restart, and reads it only once the shared sockets' older input is read. Version 0.2.0 reads all inherited sockets, so a rollback works.

Adding the VNI to the hash was rejected: one pair in 13 would still share a buffer.

**Cost.** One descriptor for each port, and a linear search in the kernel for each datagram, which was not measured. A filter has room for 817 ports
of one `listen` address; further ones share buffers as before. The kernel steers a GSO or GRO aggregate by its first datagram, so an endpoint
that mixes VNIs in one aggregate has those datagrams delivered to the right ports, but through another port's buffer and possibly out of order.

**Tests.** `VxlanIsolationTest.AFloodOfOneVniDropsNoFrameOfAnother`, formerly an expected failure, and `AnInheritedPortChangesToItsOwnSocketInOrder`.

**Second fix.** A rule now compares one keyed hash of the VNI and the remote address, in two instructions instead of five. That raises the bound from 817 to 2,043 ports.
Classic BPF has 4,096 instructions and no table, so every such filter has a bound. An eBPF map has none, but needs `CAP_BPF`, and a gateway runs without privileges.
`ManyVxlanPortsTest` has a test with 1,000 ports.

**Third fix.** A port for which the kernel refuses a socket or a rule no longer opens. Its attachment is `unavailable` with that cause, and the gateway retries each second.
That also covers a low `net.core.optmem_max`. A port that already shares a buffer stays open through a restart in place, with the warning.
`APortBeyondTheFiltersCapacityOpensOnlyAfterAnotherHasClosed` replaces the expected failure, in which 2,045 ports opened.

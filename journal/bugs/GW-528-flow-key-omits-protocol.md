# GW-528: sparse flows shared the queue of a bulk flow

**Found by** a model tester of the manual's claims. A ping beside ESP between the same hosts, the same ports in another VLAN, and ARP
beside MPLS each lost about half of their frames. So did 11 of 200 sparse flows beside 64 bulk flows.

**Cause.** The key omitted the protocol and the VLAN ID, and was 0 for every frame without IP. Its hash selected one of 1,024 queues,
whether or not another flow had that queue.

**Fix.** The key has the protocol and the VLAN ID, and without IP the EtherType and both MAC addresses. A flow without waiting frames
takes the shortest of eight queues.

**Remains.** Echo identifiers and SCTP's ports are not in the key. With many hundreds of backlogged flows, all eight queues can be in use.

**Tests.** `FlowQueues.SeparateFlowsByProtocolAndVlan` and `GiveNoSparseFlowTheQueueOfABulkFlow` failed before the fix. Both original cases
lose no sparse frame.

# MOV-1763: the channel between two lanes filled a narrow link

**Symptom.** `RouteCapacity.AGatewayWithdrawsOnlyIfTheOthersCarryTheIngressOfAllAttachments` exceeded its 250 ms in 28 of 30 seeds, with up to 1.4 s. The first guess was the padding of the capacity proof, but the delay began 1.6 s before the first proof.

**Cause.** A gateway sent a datagram of about 190 bytes for each item and each acknowledgement of its `LaneChannel`, outside congestion control. That took up to 3 of 8 Mbit/s beside 5 of packets.
The resulting queue of 20 ms exceeded the channel's retransmission timeout, which followed the least RTT of 2 ms.

**Fix.** The timeout follows the smoothed RTT, which alone passed 5 of 11 seeds. While the path has a queue, a partial segment also waits for the acknowledgement of the former ones. All of 20 seeds then pass.

**Cost.** On a path with a queue, an item can wait for one further round trip.

**Test.** That test, unchanged.

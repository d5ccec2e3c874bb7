# GW-84: a one-way cut from all gateways evicted lanes

**How it showed.** For 1 s, no host's datagrams reached any gateway. Some lanes were evicted, which lost about 1,000 packets, although no other lane could take their flows.

**Cause.** An eviction needs contact with another lane, and any datagram counted. The gateways' datagrams still arrived, and the paths' failure timeouts can differ by more than the delay of an eviction.

**Fix.** Only an answered probe counts, for at most 300 ms after it was sent. That is less than the shortest delay.

**Cost.** A probe of 1 kB or more every 20 ms to another lane and a backup, while a lane is suspected. If all other lanes, or all backups, are about 300 ms of round trip away, a silent lane is evicted only when the client reports it.

**Test.** `LaneArbitration.DatagramsFromAnUnreachableLaneJustifyNoEviction` fails with the mutation `count_datagram_as_contact`.

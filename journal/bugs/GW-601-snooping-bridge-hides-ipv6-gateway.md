# GW-601: a routed attachment could not be resolved over IPv6 behind a bridge with an MLD querier

**Found by** a model tester of clients. A routed TAP attachment with an IPv6 address was a port of a Linux bridge with `mcast_querier 1`. A
host's neighbor entry for it stayed `FAILED`, and all IPv6 traffic that the host started was lost. The slice was `protected`.

**Cause.** The bridge sends a solicitation only to ports that have joined the solicited-node group (RFC 4861, section 7.2.1), and the gateway joined none.

**Fix.** With each round of announcements and after each query, `AddressAnnouncer` sends an MLDv1 report for each announced IPv6 address, at the pace of the announcements.
MLDv2 accepts such reports, so one format serves both. A prefix that is too large for the rounds gets a multicast router advertisement.

**Cost.** One frame for each IPv6 address, round and query. A bridge that ignores RFC 4286 needs a static router port for such a large prefix.

**Tests.** `AnnouncementTest.SolicitedNodeGroupsAreReportedInEachRoundAndAfterAQuery`, and `test_a_host_resolves_the_gateway_through_a_bridge_with_an_mld_querier` in `namespaces.attachment`.
Its first two versions passed without the fix: an unsolicited advertisement completes a pending entry, and a new querier floods for 10 s.

# GW-601: a routed attachment cannot be resolved over IPv6 behind a bridge with an MLD querier (open)

**Found by** a model tester of clients. A routed TAP attachment with an IPv6 address is a port of a Linux bridge that has `mcast_querier 1`. A
host's neighbor entry for it stays `FAILED`, and all IPv6 traffic that the host starts is lost. The slice is `protected`. Without the querier it works.

**Cause.** The bridge sends a solicitation only to ports that have joined the solicited-node group (RFC 4861, section 7.2.1). Nothing in
`src/attachment` sends a listener report, and `RoutedInterface::filter_ingress` drops queries.

**Proposed fix.** Send MLDv2 reports from a link-local address for `addresses` and small `proxy_prefixes`: with each announcement, and in reply to
a query. For large prefixes, send multicast router advertisements (RFC 4286).

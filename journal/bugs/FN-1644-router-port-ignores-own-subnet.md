# FN-1644: a router's port does not answer a ping from its own subnet

**How it showed.** A port had 10.9.0.254/24 behind a routed attachment with 10.9.0.1/24. A host of that subnet got no reply, although another port's address answered.

**Cause.** The host resolves that address instead of routing to it. The gateway answered only for its own addresses and `proxy_prefixes`, and the router sees no ARP.

**Fix.** The controller adds the linked port's addresses in the attachment's subnets to the `proxy_prefixes` that it sends to the gateway. The slice's specification is unchanged, and gateways of release 0.3.1 need nothing new.
It omits the attachment's own addresses and next hops, and stops at the list's limit of 64.

**Test.** `FunctionDefaultsTest.ARoutedAttachmentResolvesTheRouterAddressesOfItsSubnets`.

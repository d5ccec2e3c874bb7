# GW-81: a move commits to a gateway whose firewall drops ingress

**Symptom.** The target's input rules drop UDP port 4789. The move commits after 2 s, all ingress from the announcement on is lost, and the slice is `protected`. 558fa266 does the same.

**Cause.** Echo replies reach the target, and frames reach neither gateway's socket. That looks like a tenant that has become silent.

**Status.** Open, and no fix has been built. Only the remote endpoint can send a packet with its address to that port, and a packet through `lo` meets other rules.
A packet socket at the target could see the dropped frames and abort the move, which would limit the loss but not prevent it.

**Test.** An expected failure in `namespaces.underlay_link`.

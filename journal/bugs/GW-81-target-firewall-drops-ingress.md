# GW-81: a move committed to a gateway whose firewall drops ingress

**Symptom.** The target's input rules dropped UDP port 4789. The move committed after 2 s, all ingress from the announcement on was lost, and the slice was `protected`. 558fa266 does the same.

**Cause.** Echo replies reached the target, and frames reached neither gateway's socket. That looks like a tenant that has become silent.

**Fix.** Before it announces, the target must receive a datagram from `vxlan.remote` to `vxlan.listen` on its VXLAN socket. It builds that datagram itself, and sends it by the route to 224.0.0.1
with a TTL of zero. The kernel loops it back on the underlay interface and transmits nothing, so the rules see the addresses, port and interface of a real frame.
For rules that drop non-local destinations, a repeated probe has the floating address on `lo`. If the source's probe is dropped too, the rules tell probes from frames, and the proof is not required.

**Rejected, and not built.** A packet through `lo` meets other rules. A packet socket at the target sees dropped frames only after they are lost.

A first build left the address on `lo` for 2 s in every move. A target that routes the tenant's packets to the source would have dropped them; it still can during a repeated probe.

**What remains.** The probe meets no filter outside the machine, and is skipped if the output rules drop it. It shares `is_egress_filtered` with GW-80's check,
so the refusal names no direction, and a source that fails either check lifts both.

**Cost.** One task on each gateway's probe thread for each move, with one route lookup. Its delay was not measured.

**Test.** Three tests of firewalls in `namespaces.underlay_link`.

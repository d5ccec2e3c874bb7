# GW-77: the repair of a lost route needed a controller

**Symptom.** With the only controller paused, the active gateway lost its BGP session and its route. Ingress had not resumed after 30 s. At 558fa266 a takeover restored it in 2.5 s.
With a controller, the attachment also stays if the only standby has a smaller MTU.

**Cause.** The fix of GW-69 replaced that takeover with a move, which a controller starts and which needs the target's proofs.

**Fix.** If no move arrives within 1 s of its request, the gateway starts a route trial: an `AttachmentMove` with an ID of its own, and the same proofs. A wrong suspicion therefore
still aborts without loss. Once the target has proved its route, the source gives up its link, and the vswitch's primary decides a takeover, which prefers the standby that holds frames.
No update tells the target of an abort, so its attraction ends with its lease.

The MTU no longer blocks the move if the remote endpoint answers only the machine's own address, and each other standby has had a refused move.

**Rejected, and not built.** A takeover after a timeout would bring GW-69 back. A handoff would keep the egress in flight, but the controller knows handoffs only as parts of its moves.

**What remains,** by inference.

- A target of 558fa266 supports no trial, and none starts while the gateway's last update has a move.
- A wrong suspicion now has its costs without a controller too: GW-76's remainder, and a takeover if the routers follow the target.
- A filter of only the floating address's pings can, in a graceful restart, move a silent tenant to a smaller MTU.

**Test.** `RouteTrialTest`, and two tests `test_a_lost_route_is_repaired_...` in `namespaces.bgp_session_loss`.

**Cost.** Ingress resumed after 4.0 s in one run on a loaded machine, of which 1 s is the wait for a controller.

# Leads about attachment moves and takeovers

Model testers noted these in release 0.2.0.

| Lead | Verdict |
|---|---|
| A takeover's backlog overflows the successor's empty neighbor cache. | Fixed as [GW-17](bugs/GW-17-takeover-overflows-neighbor-queue.md). Its script also passes with the outputs that a takeover now keeps. |
| Each handoff of a vswitch restarts the search for a standby. | Fixed as [GW-41](bugs/GW-41-vswitch-moves-postpone-takeover.md) |
| A disconnected standby takes over with its former `peers`. | Fixed as [GW-40](bugs/GW-40-outdated-standby-takes-over.md) |
| A client's `shutdown(SHUT_RD)` makes the gateway spin. | Fixed as [ISO-16](bugs/ISO-16-read-shutdown-spins-gateway.md) |
| A restart in place forgets the queue's reserve. | From the source: a sender that starts with earlier packets reports a move, which gives it the whole reserve. |
| A restart in place forgets a standby's `accepted_view_`. | It does. From the source: a movable attachment refutes a survivor's proof whatever it reports, so no proof depends on that view. Its absence can only make the controller doubt a majority. |
| Moves of a vswitch that is no neighbor of the ingress lengthen its backlog. | Fixed as [MOV-5](bugs/MOV-5-moves-drop-backlog.md) |
| A rebalance lasts as long as other requests keep displacing attachments. | From the source, it does: `plan_attachment_moves` returns whatever is displaced now. No promise bounds its duration, and a cancellation ends it. |
| A takeover behind a blocked client lost about 12,200 packets, of which `link_reset` counted about 225. | The gateway had written them to the client's Unix socket. In one run that lost 12,262, `FIONREAD` showed 12,250 frames there after the kill. The client read 217 of those and then followed the start record, and `link_reset` was 220. The other 9 were presumably the rest of a partial write in the killed process. Fixed as [GW-860](bugs/GW-860-client-discards-delivered-frames.md). |
| A relayed move waits while the far gateway is paused. | It breaks no promise. Only the source then has the backlog, so the move must not commit. In one run it committed when the pause of 22 s ended, and none of 6,003 packets was lost. |

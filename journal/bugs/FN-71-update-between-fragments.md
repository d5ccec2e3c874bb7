# FN-71: an update between two fragments lost their datagram

**How it showed.** An update that inserted, removed or replaced the vswitch next to an attachment lost each datagram of which only some fragments had arrived.
A removed vswitch counted nothing, and one that stayed counted `fragment_timeout` 15 s later.

**Cause.** A [drain](../link-drains.md) called a link empty once its receiver had consumed every frame. A consumed fragment can wait in the reassembly tables, and the rest
of its datagram then went to another vswitch. Only a gateway's link has this problem, because a vswitch queues all fragments of a datagram in one log record.

**Fix.** A gateway that stops its ingress writes a *recall* request behind its last frame. The vswitch answers on the same link with that port's waiting fragments, 16 datagrams
per turn, and then an end marker. The gateway puts them before its held frames, and releases nothing until the answer or the link has ended. The drain's comparison of offsets covers
request and answer without a change, and both are in the log, so a failover only delays them. After a failed update, the fragments return to the same vswitch.

With `--allow-packet-loss`, or when the attachment also changes its gateway, a removed vswitch now counts each incomplete datagram as `link_reset`.

| Not built | Why |
|---|---|
| The gateway passes the remaining fragments during the drain | It would track every datagram, and a fragment may be 15 s late, while a drain has 1.5 s. |
| The drain waits for empty reassembly tables | One lost fragment per 15 s, from any remote host, would block every update. |
| The vswitch returns fragments without a request | It cannot know that the gateway has stopped. It would return both halves of a datagram, and a later packet of the flow would overtake them. |

**Cost.** One comparison per batch at each end, and one more commit and round trip in the pause of such an update. A recalled datagram gets a new 15 s.
Until the update ends, its fragments are only at the gateway, like the held frames.

**Tests.** `tests/packets/test_fragments_in_updates.py`: without the fix, all cases fail except the two that insert between vswitches.
`ShardLinksTest.RecalledFragmentsPrecedeTheHeldFramesOfACancelledDrain` covers a failed update and a blocked port.

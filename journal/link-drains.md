# Draining a link before an update ends it

## Problem

An update that changed a link's end or a gateway discarded the packets in that link: up to 157 of 1,500 in the simulator (MOV-50). The manual called that a limit,
and a test's workload had been reduced until it no longer met it.

## Decision

The request empties each such link before its transaction. Nothing is stored, so a failed request or a crashed controller leaves the former specification.

1. Each end confirms that its peer has committed what was queued at the request. A blocked link fails here, before any traffic has paused.
2. Gateways hold their ingress, and vswitches pause the links that stay. The link is empty when each end has consumed the offset that its peer has sent.
3. Each end continues when it applies the update. A gateway then passes its held frames to the new link.

Flags alone would not prove step 2. A vswitch between two closing links can report empty queues, and then take a packet whose sender reports an empty queue next.
The primary logs the pause before it reports its drain, so a successor starts paused.

None of these alternatives was built:

| Option | Why not |
|---|---|
| Stop only the gateway of the link | The vswitch's outputs for that link would still be discarded. |
| Stop all gateways of the slice | They may continue only after every vswitch has the update, which needs a controller after the commit. |
| Drop frames instead of holding them | An update that then fails would lose packets. |
| Carry the queue over to the new link | The old receiver may have committed packets that it has not acknowledged, which would arrive twice. |
| Continue after a timeout | A timer would decide a loss. The operator decides instead, with `--allow-packet-loss`. |

A first version also waited for the unwritten output of every attachment's port. Two existing tests then failed, because a blocked port that stays open loses nothing.
That wait now applies only if the attachment leaves its gateway.

## Cost

The packet path has one null check for each ingress frame and one flag for each batch. The drain's conditions are polled each millisecond, only during such an update.
The other links of the changed vswitches pause for the drain, one transaction and the update's distribution. That pause was not measured.

## Limits

The pause was at first a lease of 5 s, which [lost packets](bugs/MOV-60-update-later-than-its-lease.md). It now lasts until a controller with a quorum reaches the end.
After a restore, links of unconfirmed records are not drained, because the switches may not have them.

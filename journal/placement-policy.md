# One plan for replicas and attachments, with racks

## Problem

Tried on five sites, evacuating one meant editing 11 slice files, two machines of one rack could hold a majority, and a gateway ran at 120% beside an idle one.
OPS-82 to OPS-88 came from the same trial. Three planners decided placements: one for new sets and repairs, one for operations, and one for attachments, which knew no load, site or bound.

## Decisions

**Attachments are entries of the stored plan.** The alternative was a flag that stops the attachment planner while a drain is blocked. That fixes OPS-88 only: the planner
would still run in each step of the executor, over all attachments, and could not act on load, which changes under it. As plan entries they share the cursor, the dry run and replanning.
They have no vswitch ID, so a controller of release 0.2 should skip them and move the attachments in its own way.

**Vswitches first, gateways last.** A primary may go to a site if each attachment of its slice still has a gateway within the bound of all primaries placed so far.
If a later vswitch then finds no site, the slice is tried again with each site preferred. On 2,000 random slices of two vswitches, two attachments and three target sites, this finds a plan exactly when an exhaustive search does.
It is not complete in general: slices compete for capacity greedily, bounded ones first.

**An attachment follows its vswitch.** The other order sends the tenant's traffic across the WAN twice for the whole copy, and for good if the copy fails.

**Rack risk is a number, not a constraint.** A constraint would refuse repairs after the loss of one of three racks. A pair with the primary counts twice, so with two racks the primary is alone:
a recovery can continue from it, but not from a lone backup.

**Two selectors remain.** A repair reads one site's totals, and a plan reads the fleet. Merging them would make each repair cost a snapshot. They share `planner/policy.h`.

## Wrong guesses

- An RTT that already exceeded its bound was allowed to change as long as it did not rise. A drain then chose a site beyond the bound although one was within it.
- Every primary outside its `site` was to return there. That made a change of `site` move the vswitch a minute later, against the manual. The record now names the site that it was displaced from.
- Racks were separated only within headroom, like returns. In a variant of `scenarios/ci/rack-loss.yaml` on a busy machine, two rebalances succeeded with majorities left in one rack, and the next loss stopped 5 of 12 slices until the rack returned.
  The other three runs of it had outages of 0.7 to 1.1 s. The logs fit two causes: preemption counts as CPU load, and a plan skips switches that are still suspected after a restart.
  Separation may now use headroom, and a rebalance plans again if it may have missed a return. Three further runs, on a less busy machine, had no outage above 54 ms.

## Cost

An evacuation and its return read 1,901 cached records per slice with 20 slices, 2,426 with 160 and 2,865 with 300, on fake switches. Load reports do not explain that growth.
The likely cause, not confirmed, is that each dispatch examines the deferred moves again, of which there are at most 256.

On real processes and a busy machine, an evacuation from three switches advanced by 4.2 slices per second with 100 slices, and by about 4.5 with 800, where the lab's timeout of 120 s ended the run. `max_moves_per_switch` allows only 8 moves at once there.

## Open

- The capacity proof of each move between sites still sums the traffic of all vswitches of both sites (`fleet/site_traffic.cc`). The fake switches report no traffic, so the read counts above omit it.
- A takeover is decided by the vswitch, which knows neither racks nor `max_rtt_ms`.
- A gateway's drain does not move vswitches of other switches along with the attachment. It fails if the bound would need that.
- Lanes are not moved by load, and an attachment that already has 8 lanes gains none in a new rack.

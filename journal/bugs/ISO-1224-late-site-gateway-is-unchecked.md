# ISO-1224: an update opened a reserved socket at a gateway that had joined a site (fixed)

**Found by** a model tester of reservations. A gateway joined an attachment's `site`, and was no standby because the socket was reserved there. An update then named it, or chose it after the active gateway had left the site. Over 1,200 frames leaked in each direction.

**Cause.** Every present gateway of the stored `site` counted as checked, and so did the active gateway, which was chosen without a check.

**Fix.** When an update replaces `site` by names, a gateway is new unless it is a member or may become one. The first gateway of a `site` is chosen among those too, and `apply` is refused if there is none.
By reading, the recorded active gateway could also leave the site and return on another machine unchecked, so its new process is now checked like a member's.

**Cost.** While the active gateway has left its site and no other may open the address, every update of the slice that keeps the attachment is refused.

**Tests.** Both tests of `LateSiteGatewayTest` fail without the fix. The tester's script holds in its three cases.

# GW-66: a deposed primary gave a floating address back to a deposed gateway (fixed)

**Found by** the simulator, in `--standbys` seed 394 of 85d7244.

**How it showed.** A site with a primary and its gateway is cut off or paused, and both are replaced. When it returns, the old gateway takes the address again for a moment.
The test lost up to 125 packets after the heal, and the old gateway delivered some of its own out of order.

**Cause.** A primary granted a lease whenever its paths to a backup worked. It learns of a later term only one round trip after that.

**Fix.** After a gap of 300 ms in an attachment's leases, which every takeover needs, the primary must first commit a new record.

**Cost.** One more commit before a floating address serves again after such a gap, also after a takeover.

**Test.** `StaleLease.DeposedPrimaryDoesNotReturnTheAddressToADeposedGateway` fails in four of its eight seeds without the fix.

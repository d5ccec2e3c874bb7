# GW-516: a lane that restarts in place keeps a former MAC address

**Found by** a model tester of gateway groups.

**Symptom.** After a gratuitous ARP during another gateway's restart in place, that gateway's lane sent to the former MAC address for over 30 s.

**Cause.** A new channel discards the unacknowledged bindings. It starts with the sender's neighbor cache, but only a joining lane applied that.

**Fix.** A lane's entries have the time of their binding. At each new channel, a lane takes the newer of two MAC addresses, and verifies it at its next use. Without a time, as from 0.3.0, it verifies at once.

**What failed.** That alone left 14 of the tester's 200 addresses, and 14 of the test's 32, stale. A gratuitous ARP creates no entry, so the lane that had received it often had nothing to send.
A cache now also keeps such bindings for 30 s, and passes them on with its entries.

**Cost.** Up to 4,096 bindings for each routed attachment.

**Test.** `LaneNeighbors.ARestartInPlaceLosesNoChangeOfAMacAddress`.

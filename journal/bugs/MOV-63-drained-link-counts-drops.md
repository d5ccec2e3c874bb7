# MOV-63: delivered packets of a drained link counted as `link_reset` (fixed)

**How it showed.** On real processes, 24 updates during moves delivered all 27,612 packets, but counted 11 as `link_reset`.

**Cause.** A new primary learns only from an acknowledgement how much of its inherited queue the peer has. If it removed the link before that, it counted the whole queue.

**Fix.** A primary counts nothing for a link whose input a drain has stopped. That update commits only once the link is empty.

**Cost.** If a controller crashes in an unfinished drain, and `--allow-packet-loss` removes the link within the next 5 s, the vswitch does not count the packets left in it.

**Test.** `DrainedLink.CountsNoDropAtASuccessor` fails without the fix. Five further runs on real processes counted no drop.

# D6: `Primary::reset_link` uses a link's index across a checkpoint

**Found by** a design review, by reading. It was not shown on real processes, where its window is one poll.

**Cause.** Every checkpoint adopts the latest groups, which renumbers the links. A gateway's takeover found its link, appended a checkpoint, and then
carried the undelivered outputs into the link with the former index. If a neighbor had just gained a shard or lane, that was another link.

**Fix.** It finds the link again after the checkpoint. **Cost:** none.

**Test.** `LinkResetTest.CarriesTheOutputsOverALinkThatTheCheckpointRenumbers`

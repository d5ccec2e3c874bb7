# MOV-1: datagram loss stopped a link with jumbo frames for good

**Found by** the model testers of links and of replication, independently.

**Symptom.** After 0.5 to 1 s of 30% loss, a link with 9,000-byte frames delivered nothing more, and its ingress queue overflowed.

**Cause.** A receiver reported the first part of an incomplete frame as backlog, which the sender subtracts from its window. Heavy loss reduces that window to 4 KiB.
The rest of the frame was then never sent, and only deliveries raise the window.

**Fix.** A receiver reports no backlog while its first unread record is incomplete. That holds for any frame and window, and for senders of the former release.
A larger minimum window was not tried: it would have kept the dependency, and the 4 KiB serve paths that share a narrow link.

**Cost.** None known.

**Test.** `JumboFrames.PassAgainAfterHeavyLoss` delivers 391 of 560 frames without the fix. Its first two versions, with one frame every 2 ms, passed without the fix;
it needs bursts, since rounds of light traffic do not reduce the window.

# ISO-21: a stalled file system stopped a gateway

**Found by** a model tester of the gateway fixes. The fix of ISO-5 had caused it.

**How it showed.** One slice's open socket was on a paused FUSE mount, and another slice lost 813 of 3,530 packets.

**Cause.** The packet thread resolved the socket's path for every report.

**Fix.** A path without a symbolic link is resolved once.

**Cost.** The gateway remembers each such path. Opening a socket still touches its file system.

**Test.** `RealSocketPath.APathWithoutASymbolicLinkIsResolvedOnce` fails without the fix. The tester's script held in one run.

# GW-501: a change of the gateway lost the frames in a TCP socket (fixed)

**Found by** a model tester of lanes. A client that was 1 s behind lost 710 to 1,479 of 4,500 frames, which counted as delivered.

**Cause.** The drain took written frames for delivered. The port then closed, and the client's next frame made the kernel reset the connection and discard its send buffer.

**Fix.** The drain of an attachment that leaves its gateway also waits until a TCP socket has no unsent byte. A Unix client can still read its buffer after the close, so it is not waited for.

**What remains.** A segment that the network drops in the last round trip is not sent again after a reset. A new `stream.listen` at the same gateway ends no link, and `diff` reports its loss.

**Cost.** A client that is over 1.5 s behind makes the update fail. The frames that the former gateway holds in that time are counted as `attachment_down`: 88 in the script.

**Test.** `PortBacklogTest.WaitsForTheSendBufferOfATcpClient` fails without the fix.

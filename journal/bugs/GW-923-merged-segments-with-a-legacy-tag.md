# GW-923: Linux dropped merged TCP segments with the tag 0x9100

**Found by** a model tester of clients. None of 20 such segments passed the bridge behind a TAP device, and no counter rose. Merged segments of under 8 bytes left with other boundaries.

**Cause.** `TcpCoalescer` merged whatever `PacketView` parses. By inference, Linux finds no segmentation handler behind that tag, and raises a segment size below 8.

**Fix.** Such segments are written singly.

**Cost.** One write for each of them.

**Test.** `OffloadTest.OnlyWhatLinuxSplitsAgainIsMerged` fails without the fix. The tester's script now delivers all 20.

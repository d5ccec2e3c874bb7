# ISO-17: fragmentation at a small MTU delays another slice

**Found by** a model tester of tenant functions.

**How it showed.** A router with an MTU of 68 split 400 datagrams into 3.2 million fragments. Another slice was delayed by 0.41 s and became degraded.

**Cause.** A turn ends only between batches, and the size of a batch did not allow for 8,000 fragments per datagram.

**Fix.** A router's smallest MTU divides the batch size. In three runs the other slice was delayed by at most 16 ms, and stayed protected.

**Cost.** A vswitch with an MTU of up to 316 processes smaller batches: four packets at 68.

**Test.** `RefragmentationTest.ASmallMtuDoesNotMultiplyTheOutputsOfABatch` had 47,616 outputs in one batch without the fix.

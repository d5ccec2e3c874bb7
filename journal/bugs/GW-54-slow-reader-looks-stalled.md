# GW-54: a client that read steadily but slowly made its slice unavailable

**Fixed.** A model tester of the clients' record found it. 7ed4113 has it too.

**Symptom.** A Unix stream client read 1 MB/s of a 30 MB backlog. The slice was `unavailable` in 241 of 300 samples, with six `LinkStalled` events. No packet was lost.

**Cause.** Linux reports a Unix socket as writable only when three quarters of its buffer are free. The gateway wrote nothing for the seconds until then.

**Fix.** A blocked attachment retries its write every 250 ms, and a stream port then continues its partial write.
That left 17 such samples, because the vswitch takes its input in bursts. A sender now also counts freed bytes as progress, and all 300 samples were `protected`.

**Cost.** Four wake-ups per second for a blocked attachment. A client that needs over 2 s for one batch still looks stalled.

**Tests.** `LinkSenderTest.IsNotStalledWhileTheReceiverFreesPackets`, `GatewayFaultTest.ABlockedWriteIsRetriedWithoutANotification` and `StreamAttachmentTest.ContinuesAPartialWriteBeforeTheSocketIsReportedWritable` fail without the fix.

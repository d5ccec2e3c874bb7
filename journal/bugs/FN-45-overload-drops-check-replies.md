# FN-45: an overloaded attachment drops the replies to health checks (fixed)

**Found by** a model tester of connectors.

**How it showed.** A host beside the backends sent at twice `packets_per_s`, and 21 and 33 of 40 established connections were reset.

**Cause.** The gateway's rate limit and its full queue dropped every kind of frame alike.

**Fix.** A gateway recognizes such a reply: a SYN-ACK whose port follows from its acknowledgment number, or an echo reply without data. It may take
its tokens on debt, which the other frames repay, so forged replies gain no rate. It may also exceed a full queue by 128 KiB.

**Cost.** Such frames can exceed the burst by 1,024 frames or 128 KiB. Each small frame above a limit is parsed. Frames of this kind that alone
exceed a fifth of the rate ([GW-64](GW-64-arp-starves-data.md)) still displace replies. So can a router's full port or a policer in another vswitch (read in the source, not run).

**Test.** `CheckReplyTest.PassesTheRateLimit` and `PassesAFullQueue` failed without the fix.

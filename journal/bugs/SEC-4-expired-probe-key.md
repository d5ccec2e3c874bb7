# SEC-4: an expired RTT probe's key was used after it was freed

**Found by** a model tester of links.

**Symptom.** A switch with `--send-cpu` aborted with heap corruption after 11 to 80 unreachable sites had registered while it was paused repeatedly.

**Cause.** An unsent frame held a raw pointer to its key, and each owner of a key had to flush the outbox before destroying it. `RttProber` did not.
A pause put a probe's retry and its expiry into one poll.

**Fix.** `DatagramBatch` shares the ownership of its frames' keys until they are encrypted. `SendKeys` therefore no longer keeps its previous key.
The outbox's other raw pointers are to tunnels, which last as long as it does, and to pages that it owns. The remaining flushes before a key change stay, because they keep
later messages out of an open frame under the former key.

`PagePool`, `PageCache` and `HeapPageAllocator` now poison free pages under the address sanitizer.

**Cost.** One reference count per send and key; not measured.

**Tests.** `OutboxTest.UnsentFramesOwnTheirKeys` fails without the fix. `PagePoolTest.PoisonsFreedPages` runs under the address sanitizer.

# FN-2: a new connection passed a rule that drops everything

**Found by** a model tester of functions. A model tester of attachments found the second half again.

**Symptom.** A SYN with a new sequence number on a half-open entry opened a connection under a `drop` rule. Conversely, a new SYN of
the former responder was dropped under an `allow` rule.

**Cause.** The rules decided a SYN only if the connection had been established, and only the originator could send one.

**Fix.** The rules decide every SYN except the responder's in a simultaneous open. That includes an exact copy, which could otherwise
keep a half-open entry for ever. Either endpoint may reopen a connection; see FN-5.

**Cost.** A retransmitted SYN counts again in its rule's counter.

**Tests.** `NewSynTest.AHalfOpenEntryDoesNotBypassThePresentRules` and `TheFormerResponderMayOpenANewConnection`.

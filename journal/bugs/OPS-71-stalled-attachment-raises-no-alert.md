# OPS-71: a gateway's link that delivered nothing raised no alert

**State.** Fixed. A regression from OPS-59. The fix caused OPS-75, which is fixed too.

**Found by.** A model tester of operations.

**Symptom.** The underlay dropped a gateway's datagrams above 1,000 bytes. None of 1,700 packets arrived in 85 s, and no
alert was pending. 7ed4113 fired `ZinniaAttachmentDown`.

**Cause.** `attachment_ready` had been the only alerted metric of a stalled ingress link, and it now stays 1.

**Fix.** The gauge `attachment_stalled` and the alert `ZinniaAttachmentStalled` report that case. The rule bridges
interruptions of a stall for 30 s. A rule on `slice_health` would repeat every other alert, and name no attachment.

**Cost.** One series per attachment, and a new alerts.yml. As in 7ed4113, a client that stops reading causes a critical
alert. A link that is slow but rarely stalled causes none: with 97% random loss, 217 of 1,700 packets arrived, and 4 of
85 samples were stalled. 7ed4113 has no alert there either.

**Test.** alert_tests.yml, and tests/store/test_stalled_attachment.py.

# GW-43: a restart in place crashed after an ignored removal

**Found by.** A model tester of crashes, from the source of 7ed4113.

**Symptom.** In the test fabric, the successor ended with SIGSEGV.

**Cause.** The ignored removal had raised the attachment's highest version. The successor restored that first, rejected the saved
update, and dereferenced the missing attachment.

**Fix.** The versions are restored after the attachments.

**Cost.** None.

**Test.** `MovableAttachmentTest.AGatewayThatIgnoredItsRemovalRestartsInPlace`.

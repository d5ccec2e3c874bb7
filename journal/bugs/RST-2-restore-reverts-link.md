# RST-2: a restore reverted an attachment's link

**Found by.** A model tester of backups and restores.

**Symptom.** A vswitch was inserted next to an attachment after the backup, and the attachment moved. 0 of 200 packets
arrived after the restore, and 0 after `apply`.

**Cause.** As in RST-1: recording the active gateway republished the backup's port.

**Fix.** The attachments of an outdated slice stay unconfirmed. `apply` takes the link IDs from the vswitches' outlines
and the view from the gateway, and writes both at once.

**Cost.** As in RST-1.

**Test.** `OutdatedStoreTest.AttachmentKeepsALinkThatWasRewiredAfterTheBackup`.

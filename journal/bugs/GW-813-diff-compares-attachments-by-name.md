# GW-813: `diff` misjudged renamed TAP attachments and reordered vswitches

**Found by** a model tester of the fix of [GW-602](GW-602-renamed-attachment-recreates-tap.md). The order of vswitches was a lead.

| Update | `diff` said | Now |
|---|---|---|
| Two TAP attachments exchange their names. | Loses packets: yes | no |
| A TAP attachment is renamed, and its `mtu` or addresses change. | no | unknown, as without the rename |
| The links put a NAT's vswitch before a firewall's instead of after it. | no | unknown, as within one vswitch |

**Cause.** The effects of fields and links were derived by name, although the controller identifies a TAP attachment by its device. The order of stateful functions was compared only within each vswitch.

**Fix.** The effects are derived after the current attachments have taken their planned names. The listed changes remain those of the text.
`changes_flow_paths` reports a stateful vswitch's port that loses its path to another such port or to an attachment.

**A wrong guess.** The lead named the order of the vswitches in the file. That has no effect, and `diff` said so before.

**Cost.** None.

**Tests.** In `DiffTest`: `TapAttachmentsThatExchangeTheirNamesLoseNothing`, `ARenamedTapAttachmentHasTheEffectsOfItsOtherChanges` and `OnlyTheLinksOrderStatefulVSwitches`. All fail without the fix.

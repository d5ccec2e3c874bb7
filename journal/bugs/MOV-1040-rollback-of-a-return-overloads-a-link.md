# MOV-1040, MOV-1041: the rollback of a return overloaded a link, or undid a later move (fixed)

**Found by** a model tester of [MOV-340](MOV-340-failed-move-leaves-a-slice-across-a-link.md)'s fix, on real processes. Both are its regressions.

| How it showed | Cause | Fix | Test in `PartialReturnTest` |
|---|---|---|---|
| A router whose traffic had risen moved back behind 5 Mbit/s, and delayed packets by 23 s. | The move was exempt from the capacity proof, like the rollback of a request. | It is an ordinary planned move. | `APartThatFailsItsOwnProofDoesNotMoveBack` |
| Its attachments could not follow. | A dead former gateway counted as usable. | It must be a valid target. | `NoVSwitchMovesBackWithoutItsAttachment` |
| A vswitch left the switch on which `zinnia move` had just put it. | Only its site was compared with that of its return. | A vswitch must still be in its return's epoch, and an attachment at its return's gateway. | `ALaterRequestedMoveIsNotUndone` |

Each test fails without the fix. Both of the finder's scripts held in one run each.

**Cost.** A part stays across the link if its way back fails the proof, or if a repair has changed its replicas since its return.

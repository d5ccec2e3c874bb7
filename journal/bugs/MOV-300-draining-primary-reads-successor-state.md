# MOV-300: a draining primary read its successor's links (fixed)

**Found by** AddressSanitizer in `simulation.SeededSampleWithTransfersAndLanes`.

**Symptom.** A heap buffer overflow in `Primary::handle_message`. Without a sanitizer, the former primary could ignore an acknowledgement and retransmit until its drain ended.

**Cause.** After a handoff, the former primary keeps transmitting its released outputs, while its replica applies the successor's records to the same log.
It looked up a link's lane address in that log with its own link index. A merge or a lane's removal had shortened the list.

**Fix.** The primary keeps the lane addresses beside its links. A draining primary also has its own entry point, `handle_draining_ack`, which reaches only those links and their route barriers.

Two other calls of `handle_message` were suspected of the same mistake, and did not have it:

| Call | Why it was safe |
|---|---|
| `handle_transfer_ack` | It skipped the `TransferAgent` once the primary had stopped receiving. The barriers point to the primary's own links, and a drain needs their release. |
| `OutputRetention::handle_input_loss` | It reads only its own pins, which are indexed like the primary's links. A draining primary never used the result. |

The separate entry point removes both from that path, so a later change of them cannot bring the mistake back.

**Cost.** Eight bytes for each link.

**Test.** The test above failed under the sanitizer without the first change. No test fails without the second, which changes no behavior.

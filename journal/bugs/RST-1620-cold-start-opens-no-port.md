# RST-1620: no port opened after a cold start

**How it showed.** After a stop of all processes, 0 of 8 slices worked until each was applied again. Release 0.3.0 started all 8.

**Cause.** [RST-15](RST-15-replacements-reuse-generation.md) demanded a process that had outlived the store's rebuild, as evidence that not all disks were old. A power failure leaves none.
The remedy proved nothing either: applying `zinnia export` repeats the doubted data.

**Fix.** The demand is gone. Instead a gateway writes its last `Registration` to `--data-directory` before it reports that it has given an address up, and returns it in its next `Hello`.
An address passes to another slice only after that report or after the gateway's next registration, which is written too. So each gateway's own file contradicts a store that lacks the release, whichever other processes were connected.

The file also has the last attachment at each address, under a random history ID. After a restore, the controllers reserve those that the store lacks. If every gateway returns the ID that the backup has,
in the same scope, nothing is unknown, and they release `_unknown`. A gateway that the lost writes added and that has stopped would be missed, so each registration carries a digest of the gateways' names and of the last deletion of a switch.

| Rejected on paper | Reason |
|---|---|
| Keep the refusal for gateways without a file | The fix would be an option, and a cold upgrade from 0.3.1 has no file. |
| A default directory | None is writable for every user, and several clusters on one machine share switch names. |
| Write at each update | Each attachment's move would wait for the disk. |

**Cost.** One synchronous write of the whole file, about 150 bytes per address, for each report that adds or ends an address. It delays that report, and no packet.
A gateway without a data directory, or whose disk is rolled back with the controllers', is no evidence; 0.3.1 asked an operator then. A file that cannot be written is removed.

**What remains.** After a restore, a restarted gateway still opens a stored attachment only after an `apply`. By inference, an address that a lost write granted and ended while its gateway was disconnected is not reserved; no frame was served there.

**Tests.** `test_gateway_records.py` and `OutdatedStoreTest.AddressesOpenAfterARebuildThatNoProcessOutlives`. `test_released_data.py` now requires the ports of every release's stopped store to open.
`test_rebuild_from_three_old_disks_reopens_no_deleted_socket_after_every_switch_has_restarted` keeps its assertions, with a data directory for the gateway.

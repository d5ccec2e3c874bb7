# GW-18: a stop record ended a QEMU guest's reception

**Found by** a model tester of the dependencies.

**Symptom.** After a takeover and a move back, a guest in QEMU 7.2 answered 0 of 300 pings.

**Cause.** The deposed gateway sent the empty stop record. That virtio-net then treats the empty frame as queued for ever is inferred.

**Fix.** A deposed gateway defers its stop record until a move needs the answer, which is when the move's source has a client. Until then the
connection does not count as a client. The guest then answered 300 of 300. Another encoding of the record would break existing clients.

**Cost.** A client that has no connection to the successor keeps sending to the deposed gateway, which drops and counts those frames. It used
to queue them. Its old connection also gives that gateway no preference in a further takeover. A client that follows the takeover closes that
connection, and sees no change.

**Tests.** `test_a_client_with_one_connection_gets_no_stop_record_in_a_takeover_and_its_reversal`.
`test_a_move_to_a_deposed_gateway_needs_the_answer_to_its_stop_record` expected the record before the move. It now expects it after the refused
move, and also that a move succeeds after the answer.

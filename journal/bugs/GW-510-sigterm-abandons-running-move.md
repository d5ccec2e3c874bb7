# GW-510: on SIGTERM, a gateway exited in the middle of another operation's move

**Found by** four model testers independently. After `drain --no-wait`, `move` or an `apply` that removed a lane, SIGTERM ended the gateway
in 0.3 s, and the move ended in a takeover that lost up to 3,788 packets.

**Cause.** A plan skips an attachment that is moving, and the executor waited only for its own moves. It then took the remaining
attachment for one that can never move.

**Fix.** The timeout for something that cannot move starts when the last move or lane drain of the gateway's attachments has ended,
whoever started it. The drain plans again 200 ms after that, since the move may have brought the attachment to this gateway.

**A wrong attempt.** The first version advanced the next plan only while it saw the move. A plan in the move's last step then postponed
the next by a second, and the target of the move still exited with the attachment.

**Cost.** A stop can last as long as the other move, within `--stop-timeout-s`.

**Test.** `test_a_gateway_waits_for_the_move_of_another_operation` in `tests/store/test_switch_stop.py` failed before the fix.

# TCP window tracking with few writes

Linux keeps the exact end, window and right edge of both directions, and changes them with nearly
every segment. Here each change is a replicated write, and an IPv4 entry had 10 spare bytes.

Exact values were not built: they need 26 bytes and a write per segment. The firewall instead keeps,
for each receiver, one acknowledgment number `base` and a power of two `size` above every window that
it offered. `base` is rewritten only when an acknowledgment reaches `base + size`. The true
acknowledgment is then below `base + size`, so every legal segment starts between `base - size` (the
oldest retransmission) and `base + 2 size` (the furthest window edge). That is 5 bytes per side, and
the entry stays at 32 bytes. In the unit test, a transfer of about 100 windows makes at most 110 writes.

The price is a span of three to six windows instead of one. A blind RST inside it would start the 10 s
timer although the endpoint ignores it, and the exact sequence number is not there to tell the two
apart. So a later valid ACK undoes the RST. The endpoint's challenge ACK does that for a forged RST;
after a true one, the closed endpoint answers the ACK with another RST.

There is no room for the sequence number and scale of a SYN that arrives on an open connection. One
bit records that there was one. If the responder then sends SYN-ACK, the connection restarts from that
segment, with the largest scale assumed for the originator.

Linux TCP through TAP attachments: 1 GiB in each direction, a stalled receiver with window probes,
keepalives, and 16 MiB in each direction with policers dropping on both sides of the firewall (2,780
retransmissions in one of them). No segment was dropped as out of window. The machine was overloaded,
so the bulk transfers ran at only 0.95 and 0.99 Gbit/s; higher rates are not measured.

## Several SYN-ACKs

A responder with SYN cookies can answer a repeated SYN with another sequence number, and the originator
acknowledges the one that it receives first. The entry kept only the latest, so that connection hung.

Accepting any acknowledgment after a second SYN-ACK needs one bit, but lets a sender with a forged address
create established entries. A second number would grow every entry beyond 32 bytes. Replaced SYN-ACKs go to
a bounded, replicated table instead, which ordinary handshakes neither read nor write.

The NAT drops no segment, so it can take the cheaper way: a second SYN-ACK marks that side's number as
unknown, and the peer's acknowledgment supplies it. It also used to adopt every sequence number from the
inside, so one stray segment made it ignore the true RST and keep the session for 7,440 s. It now does so
only for a new SYN, and until the handshake shows whether that SYN was an old duplicate.

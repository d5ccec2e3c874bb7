# Firewall keys and rule classification

## Keys are ordered by side

Both directions of a flow should share one entry and one lookup. Sorting the two endpoints does that,
but then a packet from the outside with a forged inside source matches the flow. The key is instead
(inside endpoint, outside endpoint), taken from the port on which the packet arrived. It also holds the
VLAN ID, and for ICMP the querying side, so that a query cannot pass as a reply. An IPv4 entry is 32
bytes, of which 10 are reserved for TCP window tracking.

Transport checksums are verified only on packets that would write an entry. A corrupt packet then
changes no state, and established traffic does not read its payload.

## Bit-vector classification

The target of 2M new flows/s leaves 500 ns per flow, which a scan of 1,000 rules cannot meet; no scan
was measured. Each field is divided into intervals that carry a bit vector of rules, so a packet costs
five binary searches and at most 16 words of AND at 1,000 rules, whatever the mix of prefixes and ranges.

With 1,000 rules of four distinct fields each, of which only the last matches, a new flow took 166 to
244 ns, against 92 to 140 ns with one rule (method in [state-tables.md](state-tables.md)).

The price is memory that is quadratic in the rule count, hence the limits of 4,096 rules and 16,384
values, and the build: configuring 1,000 rules takes 0.9 to 2 ms on the packet thread, against 2 to 4 us
for one rule. That stall occurs when the rules change and when a switch creates a replica, so also at
the start of a move. Building on another thread would remove it, and is not done yet.

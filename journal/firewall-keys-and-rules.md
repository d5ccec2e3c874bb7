# Firewall keys and rule classification

## Keys are ordered by side

Both directions of a flow should share one entry and one lookup. Sorting the two endpoints does that,
but then a packet from the outside with a forged inside source matches the flow. The key is instead
(inside endpoint, outside endpoint), taken from the port on which the packet arrived. It also holds the
VLAN ID, and for ICMP the querying side, so that a query cannot pass as a reply. An IPv4 entry is 32
bytes, of which 10 are for [TCP window tracking](tcp-window-tracking.md).

Transport checksums are verified only on packets that would write an entry. A corrupt packet then
changes no state, and established traffic does not read its payload.

## Bit-vector classification

The target of 2M new flows/s leaves 500 ns per flow, which a scan of 1,000 rules cannot meet; no scan
was measured. Each field is divided into intervals that carry a bit vector of rules, so a packet costs
five binary searches and at most 16 words of AND at 1,000 rules, whatever the mix of prefixes and ranges.

With 1,000 rules of four distinct fields each, of which only the last matches, a new flow took 166 to
244 ns, against 92 to 140 ns with one rule (method in [state-tables.md](state-tables.md)).

The price is memory that is quadratic in the rule count, hence the limits of 4,096 rules and 16,384
values, and the build: in one call, configuring 1,000 rules took 0.9 to 2 ms on the packet thread,
against 2 to 4 us for one rule. That stall occurred when the rules changed and when a switch created a
replica, so also at the start of a move.

## Building in steps

The cores have no threads, so the build now runs in steps of 256 boundaries, 100 us apart, on followers
too. Until it ends, new flows scan the rules, which took 3.2 and 4.9 us per flow at 1,000 rules; the
benchmark measured that by accident, because at first it ran no steps.

Three alternating runs of `function_benchmark` on an overloaded machine, 4.5M flows:

| | Before | With steps, windows, counters and reassembly |
|---|---|---|
| `configure()`, 1,000 rules, us | 6,266, 1,039, 1,532 (mean, with teardown) | 840, 316, 615 (median) |
| One step, median, us | | 8, 8, 11 |
| Known IPv4 flow, ns | 79, 62, 46 | 71, 37, 64 |
| Known IPv6 flow, ns | 66, 40, 48 | 176, 41, 77 |
| New flow, 1 rule, ns | 171, 165, 113 | 234, 127, 176 |
| New flow, 1,000 rules, ns | 276, 916, 263 | 415, 283, 330 |
| Bytes per IPv4 entry | 54 | 55 |

The noise is larger than any difference on the packet path, and the packets are UDP, so the cost of the
window check is not in these numbers. The goal of 200 us for `configure()` is missed. What remains is
parsing the rules' text twice, to validate and to keep them; parsing prefixes without allocation made no
difference above the noise (358 and 608 us before). Rules that the controller compiles, as it does
routes, would remove that and shrink the copy of the configuration too.

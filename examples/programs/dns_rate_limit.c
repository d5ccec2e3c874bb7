// Limits the DNS queries over UDP that each outside IPv4 address or IPv6 /64 sends. It does not
// look behind VLAN tags or IPv6 extension headers.
#include "packet_headers.h"

const volatile __u32 queries_per_s = 100;
const volatile __u32 burst_queries = 20;

struct source {
  // An IPv4 address is mapped to ::ffff:0:0/96.
  struct in6_addr address;
};

struct usage {
  // When the source's bucket is empty again.
  __u64 drained_ns;
  __u64 passed;
  __u64 dropped;
};

struct {
  __uint(type, BPF_MAP_TYPE_LRU_HASH);
  __uint(max_entries, 1000000);
  __type(key, struct source);
  __type(value, struct usage);
} sources SEC(".maps");

struct counts {
  __u64 passed;
  __u64 dropped;
};

struct {
  __uint(type, BPF_MAP_TYPE_PERCPU_ARRAY);
  __uint(max_entries, 1);
  __type(key, __u32);
  __type(value, struct counts);
} queries SEC(".maps");

// Returns the UDP header and sets `source`, or returns NULL for any other packet.
static __always_inline struct udphdr* parse_udp(struct xdp_md* context, struct source* source) {
  struct iphdr* ip = find_ipv4_header(context);
  if (ip) {
    source->address.s6_addr32[2] = bpf_htonl(0xffff);
    source->address.s6_addr32[3] = ip->saddr;
    return ip->protocol == IPPROTO_UDP ? (void*)ip + ip->ihl * 4 : NULL;
  }
  struct ethhdr* ethernet = get_frame(context);
  struct ipv6hdr* ipv6 = (void*)(ethernet + 1);
  if (!is_in_frame(context, ipv6) || ethernet->h_proto != bpf_htons(ETH_P_IPV6)) {
    return NULL;
  }
  __builtin_memcpy(&source->address, &ipv6->saddr, 8);
  return ipv6->nexthdr == IPPROTO_UDP ? (void*)(ipv6 + 1) : NULL;
}

static __always_inline int admit_query(const struct source* source) {
  struct usage* usage = bpf_map_lookup_elem(&sources, source);
  if (!usage) {
    const struct usage empty = {};
    bpf_map_update_elem(&sources, source, &empty, BPF_NOEXIST);
    usage = bpf_map_lookup_elem(&sources, source);
  }
  if (!usage || queries_per_s == 0) {
    return 0;
  }
  const __u64 now = bpf_ktime_get_ns();
  const __u64 interval = 1000000000ULL / queries_per_s;
  const __u64 drained = (usage->drained_ns > now ? usage->drained_ns : now) + interval;
  if (drained > now + burst_queries * interval) {
    ++usage->dropped;
    return 0;
  }
  usage->drained_ns = drained;
  ++usage->passed;
  return 1;
}

SEC("xdp") int limit_queries(struct xdp_md* context) {
  struct source source = {};
  struct udphdr* udp = parse_udp(context, &source);
  if (context->ingress_ifindex == ZINNIA_INSIDE || !udp || !is_in_frame(context, udp) ||
      udp->dest != bpf_htons(53)) {
    return XDP_PASS;
  }
  const int is_admitted = admit_query(&source);
  const __u32 index = 0;
  struct counts* counts = bpf_map_lookup_elem(&queries, &index);
  if (counts) {
    counts->passed += is_admitted;
    counts->dropped += !is_admitted;
  }
  return is_admitted ? XDP_PASS : XDP_DROP;
}

// Counts the packets and bytes of each flow that the inside opens, and drops all other packets. The
// lab compares the maps whose names begin with `metered` with what it has sent.
#include "../../examples/programs/packet_headers.h"

// What the program does besides, as a hostile tenant's would.
enum misbehavior { NONE, LOOP_FOR_UNSOLICITED, FAULT_FOR_UNSOLICITED, WRITE_WHOLE_BUDGET };
const volatile enum misbehavior misbehavior = NONE;

// An ICMP echo has its identifier as `source_port`.
struct ports {
  __be16 source_port;
  __be16 destination_port;
  __u32 protocol;
};
struct ipv4_key {
  __be32 source;
  __be32 destination;
  struct ports ports;
};
struct ipv6_key {
  struct in6_addr source;
  struct in6_addr destination;
  struct ports ports;
};
struct counts {
  __u64 packets;
  __u64 bytes;
};
struct block {
  __u64 words[32];
};

#define DECLARE_MAP(name, key_type, value_type) \
  struct {                                      \
    __uint(type, BPF_MAP_TYPE_HASH);            \
    __uint(max_entries, 16000000);              \
    __type(key, key_type);                      \
    __type(value, value_type);                  \
  } name SEC(".maps")

DECLARE_MAP(metered_ipv4, struct ipv4_key, struct counts);
DECLARE_MAP(metered_ipv6, struct ipv6_key, struct counts);
DECLARE_MAP(blocks, __u32, struct block);

static __always_inline struct ports read_ports(const __be16* header, __u8 protocol, int is_reply) {
  if (protocol != IPPROTO_TCP && protocol != IPPROTO_UDP) {
    return (struct ports){header[2], 0, protocol};
  }
  return (struct ports){header[is_reply], header[!is_reply], protocol};
}

static __noinline void write_blocks(void) {
  struct block block = {{bpf_get_prandom_u32()}};
  for (__u32 index = 0; index < 3; ++index) {
    const __u32 key = (block.words[0] >> index) % 100000;
    bpf_map_update_elem(&blocks, &key, &block, BPF_ANY);
  }
}

static __always_inline int count_packet(struct xdp_md* context, void* map, const void* key) {
  const __u64 size = get_frame_end(context) - get_frame(context);
  struct counts* counts = bpf_map_lookup_elem(map, key);
  if (misbehavior == WRITE_WHOLE_BUDGET) {
    write_blocks();
  }
  if (counts) {
    counts->packets += 1;
    counts->bytes += size;
    return XDP_PASS;
  }
  if (context->ingress_ifindex == ZINNIA_INSIDE) {
    const struct counts first = {1, size};
    return bpf_map_update_elem(map, key, &first, BPF_NOEXIST) == 0 ? XDP_PASS : XDP_DROP;
  }
  for (volatile __u64 value = -1; misbehavior == LOOP_FOR_UNSOLICITED;) {
    value /= context->ingress_ifindex - 1;
  }
  return misbehavior == FAULT_FOR_UNSOLICITED ? *(volatile __u8*)get_frame_end(context) : XDP_DROP;
}

SEC("xdp") int meter_flows(struct xdp_md* context) {
  const int is_reply = context->ingress_ifindex == ZINNIA_OUTSIDE;
  struct iphdr* ip = find_ipv4_header(context);
  if (ip) {
    const __be32 source = ip->saddr, destination = ip->daddr;
    const struct ipv4_key key = {is_reply ? destination : source, is_reply ? source : destination,
                                 read_ports((void*)ip + ip->ihl * 4, ip->protocol, is_reply)};
    return count_packet(context, &metered_ipv4, &key);
  }
  struct ethhdr* ethernet = get_frame(context);
  struct ipv6hdr* ipv6 = (void*)(ethernet + 1);
  if (ethernet->h_proto != bpf_htons(ETH_P_IPV6)) {
    return XDP_DROP;
  }
  const struct ipv6_key key = {is_reply ? ipv6->daddr : ipv6->saddr,
                               is_reply ? ipv6->saddr : ipv6->daddr,
                               read_ports((void*)(ipv6 + 1), ipv6->nexthdr, is_reply)};
  return count_packet(context, &metered_ipv6, &key);
}

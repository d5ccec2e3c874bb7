// Ends GTP-U tunnels (3GPP TS 29.281) of IPv4 subscribers, and counts the traffic of each session.
// The radio network is on the inside. Other traffic passes unchanged, and GTP messages other than
// data, such as echo requests, are dropped.
#include "packet_headers.h"

#define GTP_PORT 2152
#define GTP_VERSION_1 0x30
#define GTP_OPTION_FLAGS 0x07
#define GTP_EXTENSION_FLAG 0x04
#define GTP_DATA 255

// The address at which the tunnels end.
const volatile __be32 tunnel_address = 0;

struct gtp_header {
  __u8 flags;
  __u8 type;
  __be16 length;
  __be32 teid;
};

struct tunnel_headers {
  struct iphdr ip;
  struct udphdr udp;
  struct gtp_header gtp;
};

struct session {
  __u32 uplink_teid;
  __u32 downlink_teid;
  __be32 base_station;
};

// By the subscriber's address.
struct {
  __uint(type, BPF_MAP_TYPE_HASH);
  __uint(max_entries, 100000);
  __type(key, __be32);
  __type(value, struct session);
} sessions SEC(".maps");

// Bytes are those of the subscriber's IP packets.
struct usage {
  __u64 uplink_packets;
  __u64 uplink_bytes;
  __u64 downlink_packets;
  __u64 downlink_bytes;
};

struct {
  __uint(type, BPF_MAP_TYPE_HASH);
  __uint(max_entries, 100000);
  __type(key, __be32);
  __type(value, struct usage);
} usages SEC(".maps");

static __always_inline struct usage* find_or_add_usage(__be32 subscriber) {
  struct usage* usage = bpf_map_lookup_elem(&usages, &subscriber);
  if (usage) {
    return usage;
  }
  const struct usage empty = {};
  bpf_map_update_elem(&usages, &subscriber, &empty, BPF_NOEXIST);
  return bpf_map_lookup_elem(&usages, &subscriber);
}

// Moves the Ethernet header by `delta` bytes. Returns the new IP header, or NULL.
static __always_inline void* move_ethernet_header(struct xdp_md* context, int delta) {
  struct ethhdr* ethernet = get_frame(context);
  if (!is_in_frame(context, ethernet)) {
    return NULL;
  }
  const struct ethhdr saved = *ethernet;
  if (bpf_xdp_adjust_head(context, delta) != 0) {
    return NULL;
  }
  ethernet = get_frame(context);
  if (!is_in_frame(context, ethernet)) {
    return NULL;
  }
  *ethernet = saved;
  return ethernet + 1;
}

// Returns the size of the optional fields and extension headers, or -1.
static __always_inline int measure_options(struct xdp_md* context, struct gtp_header* gtp) {
  if ((gtp->flags & GTP_OPTION_FLAGS) == 0) {
    return 0;
  }
  __u32 size = 4;
  for (int count = 0; count < 4 && (gtp->flags & GTP_EXTENSION_FLAG); ++count) {
    // The type of the next extension header, and its length in words.
    __u8(*next)[2] = (void*)(gtp + 1) + size - 1;
    if (!is_in_frame(context, next)) {
      return -1;
    }
    if ((*next)[0] == 0) {
      return size;
    }
    size += 4 * (*next)[1];
  }
  return gtp->flags & GTP_EXTENSION_FLAG ? -1 : size;
}

static __always_inline int decapsulate_packet(struct xdp_md* context, struct iphdr* ip) {
  struct tunnel_headers* outer = (void*)ip;
  if (!is_in_frame(context, outer) || ip->ihl != 5 || ip->protocol != IPPROTO_UDP ||
      ip->daddr != tunnel_address || outer->udp.dest != bpf_htons(GTP_PORT)) {
    return XDP_PASS;
  }
  const int options_size = measure_options(context, &outer->gtp);
  if ((outer->gtp.flags & 0xf0) != GTP_VERSION_1 || outer->gtp.type != GTP_DATA ||
      options_size < 0) {
    return XDP_DROP;
  }
  struct iphdr* inner = (void*)(outer + 1) + options_size;
  if (!is_in_frame(context, inner) || inner->version != 4) {
    return XDP_DROP;
  }
  const __be32 subscriber = inner->saddr;
  const __u16 size = bpf_ntohs(inner->tot_len);
  const struct session* session = bpf_map_lookup_elem(&sessions, &subscriber);
  if (!session || session->uplink_teid != bpf_ntohl(outer->gtp.teid)) {
    return XDP_DROP;
  }
  struct usage* usage = find_or_add_usage(subscriber);
  if (!usage || !move_ethernet_header(context, sizeof(*outer) + options_size)) {
    return XDP_DROP;
  }
  usage->uplink_packets += 1;
  usage->uplink_bytes += size;
  return XDP_PASS;
}

static __always_inline int encapsulate_packet(struct xdp_md* context, struct iphdr* ip) {
  const __be32 subscriber = ip->daddr;
  const __u16 size = bpf_ntohs(ip->tot_len);
  const struct session* session = bpf_map_lookup_elem(&sessions, &subscriber);
  if (!session) {
    return XDP_PASS;
  }
  struct usage* usage = find_or_add_usage(subscriber);
  struct tunnel_headers* outer = move_ethernet_header(context, -(int)sizeof(*outer));
  if (!usage || !outer || !is_in_frame(context, outer)) {
    return XDP_DROP;
  }
  const __u16 udp_size = sizeof(outer->udp) + sizeof(outer->gtp) + size;
  write_ipv4_header(&outer->ip, IPPROTO_UDP, tunnel_address, session->base_station, udp_size);
  outer->udp = (struct udphdr){bpf_htons(GTP_PORT), bpf_htons(GTP_PORT), bpf_htons(udp_size), 0};
  outer->gtp = (struct gtp_header){GTP_VERSION_1, GTP_DATA, bpf_htons(size),
                                   bpf_htonl(session->downlink_teid)};
  usage->downlink_packets += 1;
  usage->downlink_bytes += size;
  return XDP_PASS;
}

SEC("xdp") int terminate_tunnels(struct xdp_md* context) {
  struct iphdr* ip = find_ipv4_header(context);
  if (!ip) {
    return XDP_PASS;
  }
  return context->ingress_ifindex == ZINNIA_INSIDE ? decapsulate_packet(context, ip)
                                                   : encapsulate_packet(context, ip);
}

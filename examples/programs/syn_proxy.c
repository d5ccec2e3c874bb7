// Protects one TCP port of the inside's IPv4 servers from SYN floods. It answers each SYN with a
// cookie, opens the server's connection only for a client that returns it, and then translates the
// server's sequence numbers. The connections have no window scaling, SACK or timestamps.
#include "packet_headers.h"

// The low bits of a cookie select the client's MSS.
#define MSS_MASK 3U
// A cookie is valid in its period of 69 s, and in the next.
#define PERIOD_SHIFT 36

const volatile __u16 port = 80;
const volatile __u16 server_mss = 1400;
static const __u16 kClientMssValues[] = {536, 1200, 1400, 1460};

struct connection_key {
  __be32 client;
  __be32 server;
  __be16 client_port;
  __u16 padding;
};

struct connection {
  // The initial sequence numbers that the client has sent and received.
  __u32 client_sequence;
  __u32 cookie;
  // The server's initial sequence number minus `cookie`.
  __u32 offset;
  __u8 is_open;
  // A FIN or an RST has passed, so the ports may be used again.
  __u8 is_ending;
};

struct {
  __uint(type, BPF_MAP_TYPE_LRU_HASH);
  __uint(max_entries, 1000000);
  __type(key, struct connection_key);
  __type(value, struct connection);
} connections SEC(".maps");

struct counts {
  __u64 cookies_sent;
  __u64 cookies_accepted;
  __u64 segments_refused;
};

struct {
  __uint(type, BPF_MAP_TYPE_PERCPU_ARRAY);
  __uint(max_entries, 1);
  __type(key, __u32);
  __type(value, struct counts);
} handshakes SEC(".maps");

struct __attribute__((packed, aligned(2))) segment {
  struct ethhdr ethernet;
  struct iphdr ip;
  struct tcphdr tcp;
  // The MSS, or four no-operations.
  __be32 option;
};

// The input, and the headers of the segments that the proxy makes for it.
struct input {
  struct ethhdr* ethernet;
  struct iphdr* ip;
  struct tcphdr* tcp;
  __u32 port;
};

static __always_inline struct counts* get_counts(void) {
  const __u32 index = 0;
  return bpf_map_lookup_elem(&handshakes, &index);
}

static __u32 compute_cookie(const struct connection_key* key, __u32 sequence, __u32 mss_index,
                            __u32 period) {
  const struct {
    struct connection_key key;
    __u32 sequence, mss_index, period;
  } message = {*key, sequence, mss_index, period};
  return (zinnia_compute_mac(&message, sizeof(message)) & ~MSS_MASK) | mss_index;
}

// Reads the MSS if it is the first option, as it is from every common stack.
static __always_inline __u32 select_mss_index(const struct tcphdr* tcp) {
  const __u8* option = (const void*)(tcp + 1);
  const __u16 mss = tcp->doff > 5 && option[0] == 2 ? option[2] << 8 | option[3] : 0;
  __u32 index = MSS_MASK;
  while (index > 0 && kClientMssValues[index] > mss) {
    --index;
  }
  return index;
}

// Sends `header` with the input's addresses and ports: back to its sender if `is_reply`, and
// otherwise on to its receiver. A SYN gets `mss`.
static __noinline void send_segment(const struct input* input, int is_reply,
                                    const struct tcphdr* header, __u16 mss) {
  struct segment segment = {.ethernet = *input->ethernet, .tcp = *header};
  __be32 source = input->ip->saddr, destination = input->ip->daddr;
  segment.tcp.source = is_reply ? input->tcp->dest : input->tcp->source;
  segment.tcp.dest = is_reply ? input->tcp->source : input->tcp->dest;
  if (is_reply) {
    __builtin_memcpy(segment.ethernet.h_dest, input->ethernet->h_source, ETH_ALEN);
    __builtin_memcpy(segment.ethernet.h_source, input->ethernet->h_dest, ETH_ALEN);
    source = input->ip->daddr;
    destination = input->ip->saddr;
  }
  const __u16 size = sizeof(segment.tcp) + sizeof(segment.option);
  struct iphdr ip;
  write_ipv4_header(&ip, IPPROTO_TCP, source, destination, size);
  segment.ip = ip;
  segment.tcp.doff = size / 4;
  segment.option = bpf_htonl(header->syn ? 0x02040000 | mss : 0x01010101);
  void* tcp = (void*)&segment + offsetof(struct segment, tcp);
  segment.tcp.check = fold_checksum((__u64)source + destination + bpf_htons(IPPROTO_TCP + size) +
                                    (__u32)bpf_csum_diff(NULL, 0, tcp, size, 0));
  const int is_to_inside = (input->port == ZINNIA_INSIDE) == is_reply;
  zinnia_send_packet(is_to_inside ? ZINNIA_INSIDE : ZINNIA_OUTSIDE, &segment, sizeof(segment));
}

static __always_inline void add_to_sequence(struct tcphdr* tcp, __be32* field, __u32 offset) {
  const __be32 former = *field;
  *field = bpf_htonl(bpf_ntohl(former) + offset);
  tcp->check = fold_checksum((__u64)(__u16)~tcp->check + (__u32)~former + *field);
}

// The window of zero makes the client wait until the server has answered.
static __always_inline void answer_syn(const struct input* input,
                                       const struct connection_key* key) {
  const __u32 sequence = bpf_ntohl(input->tcp->seq);
  const __u32 cookie = compute_cookie(key, sequence, select_mss_index(input->tcp),
                                      bpf_ktime_get_ns() >> PERIOD_SHIFT);
  const struct tcphdr header = {
      .seq = bpf_htonl(cookie), .ack_seq = bpf_htonl(sequence + 1), .syn = 1, .ack = 1};
  send_segment(input, 1, &header, server_mss);
  get_counts()->cookies_sent += 1;
}

// Returns the new connection if the input acknowledges a valid cookie, or NULL. If the handshake's
// ACK is lost, the client's window probe has the sequence number before it.
static __always_inline struct connection* accept_cookie(const struct tcphdr* tcp,
                                                        const struct connection_key* key) {
  const __u32 cookie = bpf_ntohl(tcp->ack_seq) - 1;
  const __u32 period = bpf_ktime_get_ns() >> PERIOD_SHIFT;
  for (__u32 attempt = 0; attempt < 4 && tcp->ack && !tcp->syn && !tcp->rst; ++attempt) {
    const __u32 sequence = bpf_ntohl(tcp->seq) - 1 + attempt / 2;
    if (compute_cookie(key, sequence, cookie & MSS_MASK, period - attempt % 2) == cookie) {
      const struct connection connection = {.client_sequence = sequence, .cookie = cookie};
      if (bpf_map_update_elem(&connections, key, &connection, BPF_ANY) != 0) {
        return NULL;
      }
      get_counts()->cookies_accepted += 1;
      return bpf_map_lookup_elem(&connections, key);
    }
  }
  return NULL;
}

static __always_inline int handle_client_segment(const struct input* input) {
  struct tcphdr* tcp = input->tcp;
  const struct connection_key key = {input->ip->saddr, input->ip->daddr, tcp->source};
  struct connection* connection = bpf_map_lookup_elem(&connections, &key);
  const int is_reusable = !connection || !connection->is_open || connection->is_ending;
  if (tcp->syn && !tcp->ack && is_reusable) {
    answer_syn(input, &key);
    return XDP_DROP;
  }
  if (!connection || (is_reusable && bpf_ntohl(tcp->ack_seq) - 1 != connection->cookie)) {
    connection = accept_cookie(tcp, &key) ?: connection;
  }
  if (!connection) {
    get_counts()->segments_refused += 1;
    return XDP_DROP;
  }
  if (!connection->is_open) {
    // Each window probe of the client repeats this.
    const struct tcphdr header = {
        .seq = bpf_htonl(connection->client_sequence), .syn = 1, .window = tcp->window};
    send_segment(input, 0, &header, kClientMssValues[connection->cookie & MSS_MASK]);
    return XDP_DROP;
  }
  connection->is_ending |= tcp->fin | tcp->rst;
  add_to_sequence(tcp, &tcp->ack_seq, tcp->ack ? connection->offset : 0);
  return XDP_PASS;
}

static __always_inline int handle_server_segment(const struct input* input) {
  struct tcphdr* tcp = input->tcp;
  const struct connection_key key = {input->ip->daddr, input->ip->saddr, tcp->dest};
  struct connection* connection = bpf_map_lookup_elem(&connections, &key);
  if (!connection) {
    return XDP_DROP;
  }
  const __u32 sequence = bpf_ntohl(tcp->seq);
  if (tcp->syn && bpf_ntohl(tcp->ack_seq) - 1 == connection->client_sequence) {
    connection->offset = sequence - connection->cookie;
    connection->is_open = 1;
    const struct tcphdr to_server = {
        .seq = tcp->ack_seq, .ack_seq = bpf_htonl(sequence + 1), .ack = 1, .window = 0xffff};
    send_segment(input, 1, &to_server, 0);
    const struct tcphdr to_client = {.seq = bpf_htonl(connection->cookie + 1),
                                     .ack_seq = tcp->ack_seq,
                                     .ack = 1,
                                     .window = tcp->window};
    send_segment(input, 0, &to_client, 0);
    return XDP_DROP;
  }
  if (!connection->is_open && !tcp->rst) {
    // The server has an earlier connection with these ports, which this ends (RFC 9293, 3.5.1).
    const struct tcphdr reset = {.seq = tcp->ack_seq, .rst = 1};
    send_segment(input, 1, &reset, 0);
    return XDP_DROP;
  }
  connection->is_ending |= tcp->fin | tcp->rst;
  // A refusal of the SYN gets the sequence number that the client expects.
  add_to_sequence(tcp, &tcp->seq,
                  connection->is_open ? -connection->offset : connection->cookie + 1 - sequence);
  return XDP_PASS;
}

SEC("xdp") int proxy_handshakes(struct xdp_md* context) {
  struct iphdr* ip = find_ipv4_header(context);
  if (!ip || ip->protocol != IPPROTO_TCP) {
    return XDP_PASS;
  }
  // Zinnia gives a program only whole datagrams with well-formed headers.
  const struct input input = {get_frame(context), ip, (void*)ip + ip->ihl * 4,
                              context->ingress_ifindex};
  if (input.port == ZINNIA_INSIDE) {
    return input.tcp->source == bpf_htons(port) ? handle_server_segment(&input) : XDP_PASS;
  }
  return input.tcp->dest == bpf_htons(port) ? handle_client_segment(&input) : XDP_PASS;
}

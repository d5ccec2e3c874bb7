// Encodes each frame with its number in its flow, or decodes it. If an encoder and its decoder
// disagree about a number, or either runs twice on a frame, the client receives a corrupt frame.
#include <linux/bpf.h>
#include <zinnia.h>

// This needs the types above.
#include <bpf/bpf_helpers.h>

#define ADDRESS_OFFSET 26
#define MAC_ADDRESS_BYTES 12
#define TAG_BYTES 4

struct flow {
  __u64 addresses;
  __u32 ports;
  __u16 protocol;
  __u16 is_encoded;
};
struct {
  __uint(type, BPF_MAP_TYPE_HASH);
  __type(key, struct flow);
  __type(value, __u64);
  __uint(max_entries, 1000000);
} frame_counts SEC(".maps");

// Frames from this port are encoded, and those from the other port decoded.
const volatile __u32 encoding_port = 1;
// An update changes only this.
const volatile __u32 version = 0;

// Each takes another path through the output of a program.
enum encoding { IN_PLACE, WITH_TRAILER, WITH_TAG, AS_NEW_FRAME, ENCODING_COUNT };

static __u8* get_frame(struct xdp_md* context) { return (__u8*)(long)context->data; }

static void pop_tag(struct xdp_md* context) {
  __builtin_memmove(get_frame(context) + TAG_BYTES, get_frame(context), MAC_ADDRESS_BYTES);
  bpf_xdp_adjust_head(context, TAG_BYTES);
}

static void push_tag(struct xdp_md* context) {
  bpf_xdp_adjust_head(context, -TAG_BYTES);
  __builtin_memmove(get_frame(context), get_frame(context) + TAG_BYTES, MAC_ADDRESS_BYTES);
  __builtin_memcpy(get_frame(context) + MAC_ADDRESS_BYTES, "\x81\x00\x00\x07", TAG_BYTES);
}

// Adds `addend` to the frame's last word, and to words throughout its payload.
static void add_to_payload(struct xdp_md* context, __u64 addend) {
  const __u32 last_offset = context->data_end - context->data - sizeof(addend);
  for (__u32 offset = 100; offset + sizeof(addend) <= last_offset; offset += 100) {
    *(__u64*)(get_frame(context) + offset) += addend;
  }
  *(__u64*)(get_frame(context) + last_offset) += addend;
}

SEC("xdp") int scramble_frame(struct xdp_md* context) {
  const int is_encoded = context->ingress_ifindex != encoding_port;
  if (is_encoded && get_frame(context)[MAC_ADDRESS_BYTES] == 0x81) {
    pop_tag(context);
  }
  const __u8* frame = get_frame(context);
  const struct flow flow = {*(__u64*)(frame + ADDRESS_OFFSET),
                            *(__u32*)(frame + ADDRESS_OFFSET + 8), frame[23], is_encoded};
  const __u64 zero = 0;
  bpf_map_update_elem(&frame_counts, &flow, &zero, BPF_NOEXIST);
  __u64* frame_count = bpf_map_lookup_elem(&frame_counts, &flow);
  const __u64 addend = ++*frame_count * 0x9e3779b97f4a7c15;
  const enum encoding encoding = *frame_count % ENCODING_COUNT;
  bpf_printk("version %u", version);
  if (encoding == WITH_TRAILER && is_encoded) {
    bpf_xdp_adjust_tail(context, -TAG_BYTES);
  }
  add_to_payload(context, is_encoded ? -addend : addend);
  if (encoding == WITH_TRAILER && !is_encoded) {
    bpf_xdp_adjust_tail(context, TAG_BYTES);
  } else if (encoding == WITH_TAG && !is_encoded) {
    push_tag(context);
  } else if (encoding == AS_NEW_FRAME) {
    zinnia_send_packet(ZINNIA_INSIDE + ZINNIA_OUTSIDE - context->ingress_ifindex,
                       get_frame(context), context->data_end - context->data);
    return XDP_DROP;
  }
  return XDP_PASS;
}

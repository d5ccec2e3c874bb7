// Numbers the packets of each IPv4 source. The payload's words get that number, the time since the
// source's previous packet, a MAC of a constant, and `version`.
#include "test_program.h"

struct source {
  __u64 packets;
  __u64 time_ns;
#ifdef HAS_BYTES
  __u64 bytes;
#endif
};
struct totals {
  __u64 packets;
};
DECLARE_MAP(sources, HASH, __be32, struct source, 1000000);
DECLARE_MAP(totals, PERCPU_ARRAY, __u32, struct totals, 1);
const volatile __u64 version = 1;

PROGRAM(count_packet) {
  const __be32 address = SOURCE_ADDRESS;
  const __u32 zero = 0;
  const struct source empty = {};
  bpf_map_update_elem(&sources, &address, &empty, BPF_NOEXIST);
  struct source* source = bpf_map_lookup_elem(&sources, &address);
  if (!source) {
    return XDP_DROP;
  }
  ((struct totals*)bpf_map_lookup_elem(&totals, &zero))->packets += 1;
  const __u64 now = bpf_ktime_get_ns();
  PAYLOAD[0] = ++source->packets;
  PAYLOAD[1] = now - source->time_ns;
  PAYLOAD[2] = zinnia_compute_mac(&zero, sizeof(zero));
  source->time_ns = now;
#ifdef HAS_BYTES
  source->bytes += context->data_end - context->data;
#endif
  // A shorter packet traps here, after its changes.
  PAYLOAD[3] = version;
  return XDP_PASS;
}

// Programs that the linker refuses.
#include "test_program.h"

struct large_key {
  __u8 bytes[65];
};
DECLARE_MAP(devices, DEVMAP, __u32, __u32, 1);
DECLARE_MAP(large_keys, HASH, struct large_key, __u32, 1);
static __u64 packet_count;
extern int undefined_function(void);

static __noinline int count_down(volatile __u8* byte) {
  return *byte ? count_down(byte + 1) ^ *byte : 1;
}

PROGRAM(count_in_global) { return ++packet_count; }
PROGRAM(read_route) { return bpf_fib_lookup(context, NULL, 0, 0); }
PROGRAM(use_device_map) { return !bpf_map_lookup_elem(&devices, context); }
PROGRAM(use_large_key) { return !bpf_map_lookup_elem(&large_keys, context); }
PROGRAM(call_recursively) { return count_down(BYTES(context->data)); }
PROGRAM(call_undefined) { return undefined_function(); }
SEC("tc") int classify_packet(void* context) { return 0; }

// Programs that trap, or try to read what an earlier packet has left.
#include "test_program.h"

struct large_value {
  __u8 bytes[256];
};
DECLARE_MAP(values, HASH, __u64, __u64, 1000000);
DECLARE_MAP(large_values, HASH, __u64, struct large_value, 1000000);
const volatile __u8 constant = 1;

static __always_inline void* insert_value(__u64 key) {
  bpf_map_update_elem(&values, &key, &key, BPF_ANY);
  return bpf_map_lookup_elem(&values, &key);
}

static __noinline int read_byte(long address) { return *BYTES(address); }

PROGRAM(read_after_packet) {
  insert_value(1);
  zinnia_send_packet(ZINNIA_INSIDE, (void*)(long)context->data, 60);
  return *(volatile __u16*)BYTES(context->data_end - 1);
}
PROGRAM(write_before_packet) { return BYTES(context->data)[-1] = XDP_PASS; }
PROGRAM(read_after_value) { return BYTES(insert_value(1))[8]; }
PROGRAM(read_null) { return *BYTES(bpf_map_lookup_elem(&values, context)); }
PROGRAM(read_in_callee) { return read_byte(context->data_end) + 1; }
PROGRAM(read_above_stack) { return *BYTES((2 << 24) + 512); }
PROGRAM(write_constant) { return *BYTES(&constant) = XDP_PASS; }
PROGRAM(write_context) { return *BYTES(context) = XDP_PASS; }
PROGRAM(pass_short_key) {
  return !bpf_map_lookup_elem(&values, (void*)(long)context->data_end - 4);
}
PROGRAM(pass_short_value) { return bpf_map_update_elem(&large_values, context, context, 0); }
PROGRAM(send_beyond_packet) {
  return zinnia_send_packet(1, (void*)(long)context->data, context->data_end - context->data + 1);
}
PROGRAM(hash_beyond_packet) { return zinnia_compute_mac((void*)(long)context->data_end - 1, 2); }
PROGRAM(load_into_context) { return bpf_xdp_load_bytes(context, 0, context, 4); }
PROGRAM(pass_invalid_map) { return !bpf_map_lookup_elem((void*)&values + 1, context); }

PROGRAM(loop_forever) {
  for (;;) ++*BYTES(context->data);
}
PROGRAM(resize_forever) {
  for (;;) bpf_xdp_adjust_tail(context, 9000), bpf_xdp_adjust_tail(context, -9000);
}
PROGRAM(insert_forever) {
  for (__u64 key = 0;; ++key) insert_value(key);
}
// Its instructions fit the default budget, but its bytes in the log do not.
PROGRAM(write_large_values) {
  const struct large_value value = {1};
  for (__u64 index = 0; index < 8; ++index) {
    const __u64 key = index;
    bpf_map_update_elem(&large_values, &key, &value, BPF_ANY);
  }
  return XDP_PASS;
}

// These two use the same stack, headroom and tailroom.
PROGRAM(fill_memory) {
  volatile __u8 stack[64];
  insert_value(constant * 0xeeeeeeeeeeeeeeee);
  bpf_xdp_adjust_head(context, -32);
  bpf_xdp_adjust_tail(context, 32);
  for (int index = 0; index < 64; ++index) {
    stack[index] = BYTES(context->data)[index] = BYTES(context->data_end)[-1 - index] = 0xee;
  }
  return XDP_PASS;
}
PROGRAM(copy_memory) {
  bpf_xdp_adjust_head(context, -32);
  bpf_xdp_adjust_tail(context, 32);
  for (int index = 0; index < 64; ++index) {
    *(volatile __u64*)BYTES(context->data) |= ((volatile __u64*)(2 << 24))[index];
  }
  return XDP_PASS;
}
PROGRAM(read_former_value) { return *BYTES(6 << 24), XDP_PASS; }
PROGRAM(read_former_constant) { return *BYTES(3 << 24), XDP_PASS; }
PROGRAM(print_forever) {
  for (int step = 0;; ++step) bpf_printk("step %d of %lld, 100%% %x", step, -1LL, 255);
}

// A seed of the target `bpf_modules`. Calls the helpers with random arguments near their limits.
#include <linux/bpf.h>
#include <zinnia.h>

// This needs the types above.
#include <bpf/bpf_helpers.h>

#define DECLARE_MAP(name, kind, key_bytes, value_bytes, count) \
  struct {                                                     \
    __uint(type, kind);                                        \
    __uint(key_size, key_bytes);                               \
    __uint(value_size, value_bytes);                           \
    __uint(max_entries, count);                                \
  } name SEC(".maps")

DECLARE_MAP(small_hash, BPF_MAP_TYPE_LRU_HASH, 1, 3, 3);
DECLARE_MAP(large_hash, BPF_MAP_TYPE_HASH, 64, 256, 100);
DECLARE_MAP(array, BPF_MAP_TYPE_ARRAY, 4, 20, 1000);
DECLARE_MAP(trie, BPF_MAP_TYPE_LPM_TRIE, 8, 4, 1);

SEC("xdp") int call_helpers(struct xdp_md* context) {
  __u8 buffer[256] = {};
  for (int step = 0; step < 8; ++step) {
    const __u32 random = bpf_get_prandom_u32();
    const __u32 selector = random >> 8 & 3, size = random >> 24;
    void* map = selector == 0   ? (void*)&small_hash
                : selector == 1 ? (void*)&large_hash
                : selector == 2 ? (void*)&array
                                : (void*)&trie;
    __u8* frame = (void*)(long)context->data;
    __u8* value;
    buffer[0] = random >> 10 & 7;
    switch (random % 13) {
      case 0:
        if ((value = bpf_map_lookup_elem(map, buffer))) {
          value[size % 4] ^= bpf_ktime_get_ns() >> 30;
        }
        break;
      case 1:
      case 2:
        bpf_map_update_elem(map, buffer, buffer, size % 4);
        break;
      case 3:
        bpf_map_delete_elem(map, buffer);
        break;
      case 4:
        bpf_xdp_adjust_head(context, (__s8)size * (int)selector);
        break;
      case 5:
        bpf_xdp_adjust_tail(context, (__s8)size << selector * 2);
        break;
      case 6:
        bpf_xdp_load_bytes(context, selector, buffer + 4, size);
        break;
      case 7:
        bpf_xdp_store_bytes(context, size, buffer, selector);
        break;
      case 8:
        zinnia_send_packet(selector, frame, context->data_end - context->data - size % 2);
        break;
      case 9:
        frame[0] = bpf_csum_diff((void*)frame, size / 4, (void*)buffer, size, 1);
        break;
      case 10:
        frame[1] = zinnia_compute_mac(buffer, size);
        break;
      case 11:
        frame[12 + size % 12] = random >> 16;
        break;
      default:
        return size % 2 == 0 ? bpf_redirect(selector, 0) : XDP_TX;
    }
  }
  return XDP_PASS;
}

// Programs whose packets are commands: the payload's words are the arguments, and get the results.
#include "test_program.h"

struct prefix {
  __u32 length;
  __be32 address;
};
struct settings {
  __s16 delta;
  __be16 port;
  __u8 mac[6];
  __u16 weights[2];
};
DECLARE_MAP(hash, HASH, __u64, __u64, 3);
DECLARE_MAP(large_hash, LRU_HASH, __u64, __u64, 1000000);
DECLARE_MAP(array, ARRAY, __u32, __u64, 1000);
DECLARE_MAP(routes, LPM_TRIE, struct prefix, __u64, 10);
const volatile struct settings settings = {.delta = 1};

// The words are an operation, a map, a key, a value and flags.
PROGRAM(access_map) {
  const __u64 number = PAYLOAD[1], key = PAYLOAD[2], value = PAYLOAD[3];
  void* map = number == 0   ? (void*)&hash
              : number == 1 ? (void*)&large_hash
              : number == 2 ? (void*)&array
                            : (void*)&routes;
  if (PAYLOAD[0] == 1) {
    PAYLOAD[0] = bpf_map_update_elem(map, &key, &value, PAYLOAD[4]);
  } else if (PAYLOAD[0] == 2) {
    PAYLOAD[0] = bpf_map_delete_elem(map, &key);
  } else {
    __u64* stored = bpf_map_lookup_elem(map, &key);
    PAYLOAD[0] = !stored ? -1 : value ? __sync_add_and_fetch(stored, value) : *stored;
  }
  return XDP_PASS;
}

// Looks up the first key, inserts the second, and then adds 1 to the first value.
PROGRAM(insert_during_update) {
  const __u64 first = PAYLOAD[0], second = PAYLOAD[1];
  __u64* stored = bpf_map_lookup_elem(&hash, &first);
  bpf_map_update_elem(&hash, &second, &second, BPF_ANY);
  PAYLOAD[0] = stored ? ++*stored : 0;
  return XDP_PASS;
}

// The words are an action, the port of a redirect, a number of copies and their port.
PROGRAM(select_action) {
  for (__u64 index = 0; index < PAYLOAD[2]; ++index) {
    PAYLOAD[4] = zinnia_send_packet(PAYLOAD[3], (void*)(long)context->data,
                                    context->data_end - context->data);
  }
  return PAYLOAD[0] == XDP_REDIRECT ? bpf_redirect(PAYLOAD[1], 0) : PAYLOAD[0];
}

// The words are a tail adjustment, and the offset and new value of two bytes.
PROGRAM(edit_frame) {
  const __u64 offset = PAYLOAD[1], value = PAYLOAD[2];
  if (PAYLOAD[0] != 0 && bpf_xdp_adjust_tail(context, PAYLOAD[0]) != 0) {
    return XDP_DROP;
  }
  *(volatile __u16*)BYTES(context->data + offset) = value;
  return XDP_PASS;
}

PROGRAM(read_environment) {
  const __u8 message[] = {0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14};
  PAYLOAD[0] = bpf_ktime_get_ns();
  PAYLOAD[1] = zinnia_compute_mac(message, sizeof(message));
  PAYLOAD[2] = context->ingress_ifindex;
  PAYLOAD[3] = settings.delta;
  PAYLOAD[4] = settings.port | settings.mac[5] << 16 | (__u64)settings.weights[1] << 32;
  bpf_printk("delta %d, port %x", settings.delta, settings.port);
  return XDP_PASS;
}

// Answers every packet five times, except those from `passing_port`.
const volatile __u32 passing_port = 0;
PROGRAM(amplify_packet) {
  if (context->ingress_ifindex == passing_port) {
    return XDP_PASS;
  }
  for (int index = 0; index < 4; ++index) {
    zinnia_send_packet(context->ingress_ifindex, (void*)(long)context->data,
                       context->data_end - context->data);
  }
  return XDP_TX;
}

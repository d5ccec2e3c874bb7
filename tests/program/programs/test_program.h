#pragma once

#include <linux/bpf.h>
#include <zinnia.h>

// This needs the types above.
#include <bpf/bpf_helpers.h>

#define PROGRAM(name) SEC("xdp") int name(struct xdp_md* context)
#define BYTES(address) ((volatile __u8*)(long)(address))
// Of a UDP packet in IPv4.
#define PAYLOAD ((volatile __u64*)((long)context->data + 42))
#define SOURCE_ADDRESS (*(__be32*)((long)context->data + 26))

#define DECLARE_MAP(name, kind, key_type, value_type, count) \
  struct {                                                   \
    __uint(type, BPF_MAP_TYPE_##kind);                       \
    __type(key, key_type);                                   \
    __type(value, value_type);                               \
    __uint(max_entries, count);                              \
  } name SEC(".maps")

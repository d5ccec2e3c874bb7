// What the example programs share.
#pragma once

#include <linux/bpf.h>
#include <linux/if_ether.h>
#include <linux/in.h>
#include <linux/ip.h>
#include <linux/ipv6.h>
#include <linux/tcp.h>
#include <linux/udp.h>
#include <zinnia.h>

// These need the types above.
#include <bpf/bpf_endian.h>
#include <bpf/bpf_helpers.h>

// Zinnia checks each access by itself, but Linux's verifier needs this, and a trap drops a packet.
#define is_in_frame(context, header) ((void*)((header) + 1) <= get_frame_end(context))

static __always_inline void* get_frame(struct xdp_md* context) {
  return (void*)(long)context->data;
}

static __always_inline void* get_frame_end(struct xdp_md* context) {
  return (void*)(long)context->data_end;
}

// Returns NULL unless the frame is IPv4 without a VLAN tag.
static __always_inline struct iphdr* find_ipv4_header(struct xdp_md* context) {
  struct ethhdr* ethernet = get_frame(context);
  struct iphdr* ip = (void*)(ethernet + 1);
  return is_in_frame(context, ip) && ethernet->h_proto == bpf_htons(ETH_P_IP) ? ip : NULL;
}

static __always_inline __u16 fold_checksum(__u64 sum) {
  sum = (sum >> 32) + (__u32)sum;
  sum = (sum >> 16) + (__u16)sum;
  sum = (sum >> 16) + (__u16)sum;
  return ~((sum >> 16) + sum);
}

// Fills in a header without options, for `payload_size` bytes.
static __always_inline void write_ipv4_header(struct iphdr* ip, __u8 protocol, __be32 source,
                                              __be32 destination, __u16 payload_size) {
  *ip = (struct iphdr){.version = 4,
                       .ihl = 5,
                       .tot_len = bpf_htons(sizeof(*ip) + payload_size),
                       .frag_off = bpf_htons(0x4000),
                       .ttl = 64,
                       .protocol = protocol,
                       .saddr = source,
                       .daddr = destination};
  ip->check = fold_checksum((__u32)bpf_csum_diff(NULL, 0, (void*)ip, sizeof(*ip), 0));
}

// What Zinnia offers to an XDP program beyond Linux. See docs/functions/programs.md.
#pragma once

#include <linux/types.h>

// The values of xdp_md.ingress_ifindex, and the ports of bpf_redirect() and zinnia_send_packet().
#define ZINNIA_INSIDE 1
#define ZINNIA_OUTSIDE 2

// Sends a new frame out of `port`, after the current packet. Returns 0, or a negative error number:
// -ENOSPC after four frames, and -EINVAL for another port or a size outside 14 to 9,234 bytes.
static long (*const zinnia_send_packet)(__u32 port, const void* frame, __u32 size) = (void*)0x5a01;

// SipHash-2-4 under a secret key, which the function keeps through moves, failovers and updates.
static __u64 (*const zinnia_compute_mac)(const void* data, __u32 size) = (void*)0x5a02;

#pragma once

// The packet rings and AF_XDP sockets that main.cc compares with UDP sockets.

#include <linux/bpf.h>
#include <linux/if_ether.h>
#include <linux/if_link.h>
#include <linux/if_packet.h>
#include <linux/if_xdp.h>
#include <sys/mman.h>
#include <sys/syscall.h>

#include <atomic>

#include "base/bytes.h"
#include "io/file_descriptor.h"

namespace zinnia {

inline constexpr uint32_t kSlotCount = 512;
inline constexpr uint32_t kSlotSize = 2048;
inline constexpr uint32_t kRingSize = kSlotCount * kSlotSize;

inline void set_option(const FileDescriptor& socket, int level, int name, const auto& value) {
  check_system_call(setsockopt(socket.get_value(), level, name, &value, sizeof(value)),
                    "setsockopt");
}

// The mapping lasts until the program ends. A negative `descriptor` selects anonymous memory.
inline uint8_t* map_memory(int descriptor, size_t size, off_t offset = 0) {
  void* memory =
      mmap(nullptr, size, PROT_READ | PROT_WRITE,
           descriptor < 0 ? MAP_PRIVATE | MAP_ANONYMOUS : MAP_SHARED, descriptor, offset);
  check_system_call(memory == MAP_FAILED ? -1 : 0, "mmap");
  return static_cast<uint8_t*>(memory);
}

class PacketRing {
 public:
  // `direction` is PACKET_TX_RING or PACKET_RX_RING.
  PacketRing(int interface_index, int direction) {
    set_option(socket_, SOL_PACKET, PACKET_VERSION, TPACKET_V2);
    set_option(socket_, SOL_PACKET, PACKET_QDISC_BYPASS, 1);
    set_option(socket_, SOL_PACKET, direction, tpacket_req{kRingSize, 1, kSlotSize, kSlotCount});
    slots_ = map_memory(socket_.get_value(), kRingSize);
    const sockaddr_ll address{AF_PACKET, htons(ETH_P_IP), interface_index};
    check_system_call(
        bind(socket_.get_value(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)),
        "bind");
  }

  void add_packet(Bytes packet) {
    tpacket2_hdr* slot = get_slot(position_++);
    std::ranges::copy(packet, reinterpret_cast<uint8_t*>(slot + 1));
    slot->tp_len = packet.size();
    std::atomic_ref(slot->tp_status).store(TP_STATUS_SEND_REQUEST, std::memory_order_release);
  }
  void send_packets() { send(socket_.get_value(), nullptr, 0, MSG_DONTWAIT); }

  size_t receive_packets() {
    size_t count = 0;
    for (; (std::atomic_ref(get_slot(position_)->tp_status) & TP_STATUS_USER) != 0; ++count) {
      std::atomic_ref(get_slot(position_++)->tp_status).store(0, std::memory_order_release);
    }
    return count;
  }

 private:
  tpacket2_hdr* get_slot(size_t position) {
    return reinterpret_cast<tpacket2_hdr*>(slots_ + position % kSlotCount * kSlotSize);
  }

  FileDescriptor socket_{check_system_call(socket(AF_PACKET, SOCK_RAW, 0), "socket")};
  uint8_t* slots_ = nullptr;
  size_t position_ = 0;
};

// In copy mode, the only one of veth.
class XdpSocket {
 public:
  XdpSocket(uint32_t interface_index, bool is_receiver) {
    set_option(socket_, SOL_XDP, XDP_UMEM_REG,
               std::array<uint64_t, 4>{reinterpret_cast<uint64_t>(slots_), kRingSize, kSlotSize});
    for (const int ring :
         {XDP_UMEM_FILL_RING, XDP_UMEM_COMPLETION_RING, is_receiver ? XDP_RX_RING : XDP_TX_RING}) {
      set_option(socket_, SOL_XDP, ring, kSlotCount);
    }
    xdp_mmap_offsets offsets{};
    socklen_t size = sizeof(offsets);
    getsockopt(socket_.get_value(), SOL_XDP, XDP_MMAP_OFFSETS, &offsets, &size);
    packets_ = is_receiver ? map_ring<xdp_desc>(offsets.rx, XDP_PGOFF_RX_RING)
                           : map_ring<xdp_desc>(offsets.tx, XDP_PGOFF_TX_RING);
    free_slots_ = is_receiver ? map_ring<uint64_t>(offsets.fr, XDP_UMEM_PGOFF_FILL_RING)
                              : map_ring<uint64_t>(offsets.cr, XDP_UMEM_PGOFF_COMPLETION_RING);
    const sockaddr_xdp address{AF_XDP, XDP_COPY, interface_index};
    check_system_call(
        bind(socket_.get_value(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)),
        "bind");
    if (is_receiver) {
      for (uint64_t index = 0; index < kSlotCount; ++index) {
        free_slots_.push_entry(index * kSlotSize);
      }
      redirect_input(interface_index);
    }
  }

  void add_packet(Bytes packet) {
    const uint32_t offset = *packets_.producer % kSlotCount * kSlotSize;
    std::ranges::copy(packet, slots_ + offset);
    packets_.push_entry({offset, static_cast<uint32_t>(packet.size())});
  }
  void send_packets() {
    // Each call sends a limited batch.
    while (send(socket_.get_value(), nullptr, 0, MSG_DONTWAIT) < 0 && errno == EAGAIN) {
    }
    std::atomic_ref(*free_slots_.consumer).store(std::atomic_ref(*free_slots_.producer));
  }

  size_t receive_packets() {
    const uint32_t begin = *packets_.consumer;
    const uint32_t end = std::atomic_ref(*packets_.producer);
    for (uint32_t position = begin; position != end; ++position) {
      free_slots_.push_entry(packets_.entries[position % kSlotCount].addr);
    }
    std::atomic_ref(*packets_.consumer).store(end);
    return end - begin;
  }

 private:
  template <typename Entry>
  struct Ring {
    void push_entry(Entry entry) {
      entries[*producer % kSlotCount] = entry;
      std::atomic_ref(*producer).store(*producer + 1, std::memory_order_release);
    }

    uint32_t* producer = nullptr;
    uint32_t* consumer = nullptr;
    Entry* entries = nullptr;
  };

  template <typename Entry>
  Ring<Entry> map_ring(const xdp_ring_offset& offsets, off_t page_offset) {
    uint8_t* memory =
        map_memory(socket_.get_value(), offsets.desc + kSlotCount * sizeof(Entry), page_offset);
    return {reinterpret_cast<uint32_t*>(memory + offsets.producer),
            reinterpret_cast<uint32_t*>(memory + offsets.consumer),
            reinterpret_cast<Entry*>(memory + offsets.desc)};
  }

  // A returned descriptor stays open until the program ends.
  static int call_bpf(int command, const auto& set_attributes) {
    bpf_attr attributes;
    std::memset(&attributes, 0, sizeof(attributes));
    set_attributes(attributes);
    return check_system_call(
        static_cast<int>(syscall(SYS_bpf, command, &attributes, sizeof(attributes))), "bpf");
  }

  void redirect_input(uint32_t interface_index) {
    const int map = call_bpf(BPF_MAP_CREATE, [](bpf_attr& attributes) {
      attributes.map_type = BPF_MAP_TYPE_XSKMAP;
      attributes.key_size = attributes.value_size = sizeof(int);
      attributes.max_entries = 1;
    });
    const int key = 0;
    const int value = socket_.get_value();
    call_bpf(BPF_MAP_UPDATE_ELEM, [&](bpf_attr& attributes) {
      attributes.map_fd = map;
      attributes.key = reinterpret_cast<uint64_t>(&key);
      attributes.value = reinterpret_cast<uint64_t>(&value);
    });
    // return bpf_redirect_map(map, 0, 0);
    const auto instructions = std::to_array<bpf_insn>({
        {BPF_LD | BPF_DW, BPF_REG_1, BPF_PSEUDO_MAP_FD, 0, map},
        {},
        {BPF_ALU64 | BPF_MOV, BPF_REG_2},
        {BPF_ALU64 | BPF_MOV, BPF_REG_3},
        {.code = BPF_JMP | BPF_CALL, .imm = BPF_FUNC_redirect_map},
        {BPF_JMP | BPF_EXIT},
    });
    const int program = call_bpf(BPF_PROG_LOAD, [&](bpf_attr& attributes) {
      attributes.prog_type = BPF_PROG_TYPE_XDP;
      attributes.insn_cnt = instructions.size();
      attributes.insns = reinterpret_cast<uint64_t>(instructions.data());
      attributes.license = reinterpret_cast<uint64_t>("");
    });
    call_bpf(BPF_LINK_CREATE, [&](bpf_attr& attributes) {
      attributes.link_create.prog_fd = program;
      attributes.link_create.target_ifindex = interface_index;
      attributes.link_create.attach_type = BPF_XDP;
      attributes.link_create.flags = XDP_FLAGS_SKB_MODE;
    });
  }

  FileDescriptor socket_{check_system_call(socket(AF_XDP, SOCK_RAW, 0), "socket")};
  uint8_t* slots_ = map_memory(-1, kRingSize);
  Ring<xdp_desc> packets_;
  // The fill ring of a receiver, or the completion ring of a sender.
  Ring<uint64_t> free_slots_;
};

}  // namespace zinnia

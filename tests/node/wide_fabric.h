#pragma once

#include <array>
#include <deque>
#include <map>
#include <random>

#include "node/node.h"

namespace zinnia {

// Many slices on the same five nodes, in virtual time. Each slice is an attachment on each gateway
// and a firewall between them. In one turn, every node reads its input and polls once.
class WideFabric {
 public:
  // The first two are also the sides of a slice.
  enum NodeIndex : size_t { kInside, kOutside, kPrimary, kBackup, kSecondBackup, kNodeCount };

  enum class Layout {
    kOneFirewall,
    // It stays in the copy phase of a move to kInside.
    kMovingFirewall,
    // Two in series, on the same nodes. Each port has one link.
    kChain
  };

  // A node whose output stays in these members.
  struct Machine final : Host {
    Machine(size_t index, size_t slice_count, PageAllocator& allocator, uint32_t link_count = 1,
            Layout layout = Layout::kOneFirewall);

    void send_datagrams(Address destination, Bytes datagrams, size_t datagram_size) override;
    absl::Status open_attachment(EndpointId, const proto::AttachmentSpec&) override { return {}; }
    void close_attachment(EndpointId) override {}
    EgressResult write_egress(EndpointId id, Bytes records) override;
    void send_report(proto::SwitchMessage) override {}

    Node node;
    bool is_output_discarded = false;
    std::array<std::vector<ByteVector>, kNodeCount> outputs;
    // For each slice, the numbers of the packets that left its attachment.
    std::vector<std::vector<uint32_t>> delivered;
    Time deadline{};
  };

  // What one node read in one turn.
  struct Turn {
    Time now;
    std::vector<ByteVector> datagrams;
    // The records of each attachment.
    std::map<EndpointId, ByteVector> ingress;
  };

  // The firewall steers the outputs of each port to `link_count` attachments, as if they were up
  // to 4 shards.
  WideFabric(size_t slice_count, PageAllocator& allocator, NodeIndex recorded_node = kPrimary,
             uint32_t link_count = 1, Layout layout = Layout::kOneFirewall);

  // Passes the next numbered packet of this side and slice to the gateway in the next turn.
  void send_packet(size_t side, size_t slice, uint32_t flow, size_t payload_size = 22);
  // Returns true if a node has input or work left.
  bool run_turn();
  void run_until_idle();
  void delete_vswitch(size_t node, size_t slice);
  // Gives only `node` a new key for `slice`, and removes the former one.
  void replace_key(size_t node, size_t slice);

  // True if every packet of `slice` has left the opposite gateway once, and with one link in order.
  bool has_delivered_all(size_t slice) const;

  Duration turn_duration = 40us;
  // Of each datagram.
  double loss_probability = 0;
  std::deque<Machine> machines;
  NodeIndex recorded_node;
  std::vector<Turn> recorded_turns;

 private:
  uint32_t link_count_;
  Layout layout_;
  std::mt19937 random_{1};
  Time now_ = 1s;
  std::array<Turn, kNodeCount> next_turns_{};
  std::array<std::vector<uint32_t>, 2> sent_counts_;
};

}  // namespace zinnia

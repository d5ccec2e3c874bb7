#pragma once

#include <algorithm>
#include <cstdint>
#include <functional>
#include <span>
#include <vector>

#include "base/drop_counters.h"
#include "function/batch_time.h"
#include "packet/frame_edit.h"
#include "packet/rewrite.h"
#include "packet/side.h"

namespace zinnia {

inline constexpr uint32_t kNoPort = ~uint32_t{0};

struct Packet {
  // A function may edit the frame in place. It calls parse_frame() again if the layout changes.
  PacketView view;
  // An index into VSwitchConfig.ports that sends the packet there at once, past the remaining
  // functions. With kNoPort, the packet leaves on the side opposite to the one from which it came.
  uint32_t output_port = kNoPort;
  // The identification of the fragments that arrived, which IPv6 fragments leave with.
  uint32_t fragment_id = 0;
  // The position in the input of this packet, or of the one that caused it.
  uint16_t order = 0;
  // If not zero, the packet leaves the vswitch in IP fragments of at most this size. Reassembly
  // sets it to the size of the largest fragment that arrived.
  uint16_t max_fragment_size = 0;
  // 1 plus the index of the input frame that `view` points to, or 0 for any other frame.
  uint16_t edit_index = 0;
  bool is_removed = false;
  // See split_datagram().
  bool repeats_options = true;
};

// Well-formed packets that travel in one direction, and the actions that a function takes on them.
class PacketBatch {
 public:
  std::span<Packet> get_packets() { return packets_; }
  // Calls `visit(packets)` for consecutive parts of get_packets() with at most `max_count` each.
  template <typename Visitor>
  void visit_chunks(size_t max_count, Visitor visit) {
    for (std::span<Packet> rest = packets_; !rest.empty();) {
      const std::span<Packet> chunk = rest.first(std::min(rest.size(), max_count));
      rest = rest.subspan(chunk.size());
      visit(chunk);
    }
  }
  // The side from which the packets came.
  Side get_side() const { return side_; }
  // The port that the outside stands for. With a router, which has many, it is the input port.
  uint32_t get_outside_port() const { return outside_port_; }
  Time get_clock() const { return time_.clock; }
  // Lookups compare deadlines with this. See BatchTime.
  Time get_expiry_clock() const { return time_.expiry_clock; }
  const BatchTime& get_time() const { return time_; }
  // True if a function's timer has originated all packets.
  bool is_from_timer() const { return is_from_timer_; }

  // See Function::reports_edits().
  void report_edit(const Packet& packet, FrameEdit edit = {{}, FrameEdit::Kind::kArbitrary}) {
    FrameEdit& recorded = edits_[packet.edit_index];
    if (recorded.kind != FrameEdit::Kind::kNone) [[unlikely]] {
      edit.kind = FrameEdit::Kind::kArbitrary;
    }
    recorded = edit;
  }
  // Calls rewrite_endpoint() and reports it. `view` is that of `packet`, possibly specialized.
  template <size_t kAddressSize>
  [[gnu::always_inline]] void translate_endpoint(const Packet& packet, const PacketView& view,
                                                 PacketEnd end,
                                                 const std::array<uint8_t, kAddressSize>& address,
                                                 uint16_t port) {
    rewrite_endpoint(view, end, address, port);
    if constexpr (kAddressSize == 4) {
      report_edit(packet, {{address, port},
                           end == PacketEnd::kSource ? FrameEdit::Kind::kSource
                                                     : FrameEdit::Kind::kDestination});
    } else {
      report_edit(packet);
    }
  }

  void drop_packet(Packet& packet, proto::DropReason reason) {
    drops_->count_drop(reason);
    if (is_from_timer_) [[unlikely]] {
      report_refusal(packet, reason);
    }
    consume_packet(packet);
  }

  // Removes `packet` without counting a drop. A function that holds a packet copies it into a
  // table, so that it survives a move, and later passes it to originate_packet().
  void consume_packet(Packet& packet) {
    packet.is_removed = true;
    has_removed_packets_ = true;
  }

  // For packets that are not in the batch.
  void count_drop(proto::DropReason reason, uint64_t count = 1) {
    drops_->count_drop(reason, count);
  }

  // Keeps `frame` as long as the outputs, so that a packet's view can point to it instead of to its
  // input. The packet's `edit_index` is then 0.
  MutableBytes keep_frame(ByteVector frame) {
    return originated_frames_.emplace_back(std::move(frame));
  }

  // Sends `frame` as if it came from `side`, through the functions after the calling one in that
  // direction. If that is the batch's direction, it follows `cause`, which may be null.
  void originate_packet(ByteVector frame, Side side, const Packet* cause = nullptr);

  // The same from a timer. `handle_refusal` runs if a limit of a later function drops the packet.
  void originate_probe(ByteVector frame, Side side, std::function<void()> handle_refusal);

  // Sends `packet` back to the side from which it came, and swaps its MAC addresses.
  void reverse_packet(Packet& packet);
  // The same, but the packet passes the calling function again, in the shard of its new bucket.
  void reenter_packet(Packet& packet);
  // Consumes `packet` and sends `reply` to the side from which it came, in fragments if `packet`
  // arrived in fragments.
  void answer_packet(Packet& packet, ByteVector reply);

 private:
  friend class FunctionChain;

  // Parses `frame` into `packet`. If it is not well-formed, counts a drop and returns false.
  [[gnu::always_inline]] bool parse_packet(MutableBytes frame, uint16_t order, Packet& packet) {
    const ParseResult result = packet.view.parse_frame(frame);
    packet.order = order;
    if (result != ParseResult::kOk) [[unlikely]] {
      count_parse_failure(result);
    }
    return result == ParseResult::kOk;
  }
  void count_parse_failure(ParseResult result);
  void report_refusal(const Packet& packet, proto::DropReason reason);

  DropCounters* drops_ = nullptr;
  Side side_ = Side::kInside;
  uint32_t outside_port_ = kNoPort;
  BatchTime time_{Time{}};
  bool is_from_timer_ = false;
  std::vector<Packet> packets_;
  // Indexed by Packet::edit_index.
  std::vector<FrameEdit> edits_{1};
  bool has_removed_packets_ = false;
  // Packets that the current function originated, in and against the batch's direction.
  std::vector<Packet> forward_packets_;
  std::vector<Packet> reverse_packets_;
  std::vector<Packet> reentering_packets_;
  std::vector<ByteVector> originated_frames_;
  // For each probe, its frame and its handler.
  std::vector<std::pair<const uint8_t*, std::function<void()>>> refusal_handlers_;
};

}  // namespace zinnia

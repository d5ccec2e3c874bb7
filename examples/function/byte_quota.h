#pragma once

#include "function/common/flow_limiter.h"
#include "function/function.h"
#include "state/table.h"

namespace zinnia {

// An example function: each inside host may send a number of bytes in the hour after its first
// packet.
class ByteQuota final : public Function {
 public:
  ByteQuota(StateStore& store, uint64_t id) : hosts_(store, {id, 0}), limiter_(store, id) {}

  void configure(const proto::FunctionSpec& spec, const proto::VSwitchConfig& config) override;
  void process_batch(PacketBatch& batch) override;
  bool describe_entry(uint8_t table_index, const uint8_t* entry, proto::Flow& flow) const override;
  void read_statistics(proto::FunctionStatistics& statistics) const override;

 private:
  struct Host {
    std::array<uint8_t, 16> address;
    uint64_t address_size;
  };

  // Returns DROP_REASON_UNSPECIFIED if the IP packet `view` fits its sender's quota.
  proto::DropReason charge_packet(const PacketView& view, Time clock);

  // The bytes that each host has sent. This is all the state, so nothing else needs to move.
  Table<Host, uint32_t> hosts_;
  FlowLimiter limiter_;
  uint32_t quota_bytes_ = 2500;
};

}  // namespace zinnia

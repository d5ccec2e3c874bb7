#include "reconciler/state/committed_packets.h"

namespace zinnia::reconciler {
namespace {

// What a thread sustains with many thin tenants, beside their backups. See journal/contracts.md.
constexpr uint64_t kDefaultCommittablePackets = 400'000;

}  // namespace

uint64_t sum_committed_packets(const proto::VSwitchConfig& config) {
  uint64_t packets_per_s = 0;
  for (const proto::Port& port : config.ports()) {
    packets_per_s += port.commitment().packets_per_s();
  }
  return packets_per_s;
}

uint64_t sum_committed_packets(const proto::AttachmentUpdate& update) {
  return 2 * update.port().commitment().packets_per_s();
}

uint64_t get_committable_packets(const proto::Hello& identity) {
  const uint64_t packets_per_s = identity.capacity().packets_per_s();
  return packets_per_s != 0 ? packets_per_s : kDefaultCommittablePackets;
}

Resources get_committed_demand(uint64_t packets_per_s, const proto::Hello& identity) {
  return {.packets_per_s = packets_per_s,
          .cpu = static_cast<double>(packets_per_s) /
                 static_cast<double>(get_committable_packets(identity))};
}

}  // namespace zinnia::reconciler

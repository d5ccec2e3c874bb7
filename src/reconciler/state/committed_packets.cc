#include "reconciler/state/committed_packets.h"

#include "reconciler/state/settings.h"

namespace zinnia::reconciler {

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

uint64_t get_committable_packets(const StoreCache& store, const proto::Hello& identity) {
  // get_settings() would copy every entry of `site_rtts`.
  const proto::PlannerSettings& settings = store.get_fleet().settings();
  const uint64_t limit = settings.has_committable_packets_per_s()
                             ? settings.committable_packets_per_s()
                             : kDefaultCommittablePackets;
  const uint64_t capacity = identity.capacity().packets_per_s();
  return capacity != 0 ? std::min(capacity, limit) : limit;
}

Resources get_committed_demand(const StoreCache& store, uint64_t packets_per_s,
                               const proto::Hello& identity) {
  return {.packets_per_s = packets_per_s,
          .cpu = static_cast<double>(packets_per_s) /
                 static_cast<double>(get_committable_packets(store, identity))};
}

}  // namespace zinnia::reconciler

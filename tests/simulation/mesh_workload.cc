#include "simulation/mesh_workload.h"

namespace zinnia::simulation {
namespace {

constexpr uint64_t kMaxPendingBytes = uint64_t{3} << 20;

}  // namespace

MeshWorkload::MeshWorkload(Environment& environment, MeshTenant& tenant)
    : environment_(environment), random_(environment.random.draw_seed()), tenant_(tenant) {
  send_packets();
}

void MeshWorkload::send_packets() {
  if (is_stopped_) {
    return;
  }
  const size_t attachment_count = tenant_.get_slice().gateways.size();
  for (auto count = random_.draw_option<size_t>({1, 1, 2, 3, 4, 20});
       count > 0 && tenant_.get_pending_byte_count() < kMaxPendingBytes; --count) {
    const size_t source = random_.draw_index(attachment_count);
    const size_t distance = random_.draw_integer(1, attachment_count - 1);
    const auto max_size = random_.draw_option<size_t>({128, 128, kMaxFrameSize, kMaxPacketSize});
    tenant_.send_packet(source, (source + distance) % attachment_count,
                        random_.draw_integer(kMinFrameSize, max_size));
  }
  environment_.schedule_action(
      random_.draw_duration(2 * environment_.profile.packet_interval + 8ms),
      [this] { send_packets(); });
}

}  // namespace zinnia::simulation

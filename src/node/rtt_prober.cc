#include "node/rtt_prober.h"

namespace zinnia {
namespace {

constexpr Duration kProbeDuration = 2s;

}  // namespace

RttProber::RttProber(Scheduler& scheduler, PeerMonitor& monitor, const Incarnation& incarnation,
                     proto::SwitchMessage& report)
    : monitor_(monitor),
      incarnation_(incarnation),
      report_(report),
      task_(scheduler, Priority::kBackground, [this](Time now) { return report_results(now); }) {}

void RttProber::start_probe(const proto::RttProbe& request, Time now) {
  proto::SliceKeys keys;
  keys.add_keys()->set_secret(request.secret());
  Probe& probe = probes_.try_emplace(request.id(), request.id(), incarnation_).first->second;
  probe.cipher.update_keys(keys);
  probe.address = {request.address()};
  probe.expiry = now + kProbeDuration;
  probe.watch = monitor_.watch_peer(probe.address, probe.cipher, &task_);
  task_.wake();
}

SliceCipher* RttProber::find_cipher(SliceId id) {
  const auto entry = probes_.find(id);
  return entry == probes_.end() ? nullptr : &entry->second.cipher;
}

// The first sample is reported here. The load reports carry the minimum of the later ones.
Time RttProber::report_results(Time now) {
  std::erase_if(probes_, [&](const auto& entry) { return entry.second.expiry <= now; });
  Time deadline = kNever;
  for (const auto& [id, probe] : probes_) {
    if (const std::optional<Duration> rtt = monitor_.get_direct_rtt(probe.address)) {
      (*report_.mutable_probed_rtts_ns())[probe.address.value] = rtt->count();
    }
    deadline = std::min(deadline, probe.expiry);
  }
  return deadline;
}

}  // namespace zinnia

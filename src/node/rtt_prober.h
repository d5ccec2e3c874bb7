#pragma once

#include <map>

#include "tunnel/path/peer_monitor.h"

namespace zinnia {

// Runs the controllers' RttProbes. Each acts as a slice without endpoints that two switches share
// for a moment, so its datagrams are authenticated like any others.
class RttProber {
 public:
  // Results are added to `report`.
  RttProber(Scheduler& scheduler, PeerMonitor& monitor, const Incarnation& incarnation,
            proto::SwitchMessage& report);

  void start_probe(const proto::RttProbe& request, Time now);
  // Null unless `id` is that of a running probe.
  SliceCipher* find_cipher(SliceId id);

 private:
  struct Probe {
    Probe(SliceId id, const Incarnation& incarnation) : cipher(id, incarnation) {}

    SliceCipher cipher;
    PeerMonitor::Watch watch;
    Address address;
    Time expiry{};
  };

  Time report_results(Time now);

  PeerMonitor& monitor_;
  Incarnation incarnation_;
  proto::SwitchMessage& report_;
  Task task_;
  std::map<SliceId, Probe> probes_;
};

}  // namespace zinnia

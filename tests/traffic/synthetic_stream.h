#pragma once

#include <functional>
#include <optional>

#include "traffic/delay_recorder.h"
#include "traffic/frame.h"
#include "traffic/sequence.h"

namespace zinnia::traffic {

// Adds a stream of 10,000 packets/s. `get_delay` returns nullopt for a lost packet.
inline void add_stream(proto::TrafficResults& results, uint32_t tenant,
                       const std::function<std::optional<Duration>(Time)>& get_delay,
                       Duration duration = 10s) {
  SendLog log;
  SequenceTracker tracker;
  DelayRecorder recorder;
  for (Time time = 0s; time < duration; time += 100us) {
    const uint64_t sequence = log.assign_sequence(time);
    if (const std::optional<Duration> delay = get_delay(time)) {
      tracker.record_arrival(sequence);
      recorder.record_delay(time, *delay / kTick);
    }
  }
  results.set_version(kResultsVersion);
  proto::SenderRecord& sender = *results.add_senders();
  proto::ReceiverRecord& receiver = *results.add_receivers();
  sender.mutable_stream()->set_tenant(tenant);
  receiver.mutable_stream()->set_tenant(tenant);
  log.write_record(sender);
  tracker.write_record(receiver);
  recorder.write_record(*receiver.mutable_delays());
}

}  // namespace zinnia::traffic

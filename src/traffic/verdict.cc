#include "traffic/verdict.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <tuple>

#include "traffic/sequence.h"

namespace zinnia::traffic {
namespace {

struct Stream {
  const proto::SenderRecord* sender = nullptr;
  const proto::ReceiverRecord* receiver = nullptr;
};

// Walks the sender's runs and the receiver's gaps together. Both are in sequence order.
void add_lost_ranges(const proto::SenderRecord& sender, const proto::ReceiverRecord& receiver,
                     Verdict& verdict) {
  int run = 0;
  uint64_t run_begin = 0;
  for (int gap = 0; gap <= receiver.gap_begins_size(); ++gap) {
    const bool is_tail = gap == receiver.gap_begins_size();
    uint64_t begin = is_tail ? receiver.sequence_end() : receiver.gap_begins(gap);
    const uint64_t gap_begin = begin;
    const uint64_t end = is_tail ? sender.sent() : receiver.gap_ends(gap);
    while (begin < end && run < sender.run_lengths_size()) {
      const uint64_t run_end = run_begin + sender.run_lengths(run);
      if (run_end <= begin) {
        run_begin = run_end;
        ++run;
        continue;
      }
      const uint64_t count = std::min(end, run_end) - begin;
      const Time time = sender.run_intervals(run) * kRunInterval;
      verdict.lost_ranges.push_back({sender.stream(), count, time, time + kRunInterval, gap_begin});
      verdict.lost += count;
      begin += count;
    }
  }
}

void add_stream(const proto::SenderRecord& sender, const proto::ReceiverRecord& receiver,
                Verdict& verdict) {
  verdict.scheduled += sender.scheduled();
  verdict.scheduled_sent += sender.scheduled_sent();
  verdict.generator_dropped += sender.dropped();
  verdict.sent += sender.sent();
  verdict.flow_bytes += sender.flow_bytes();
  verdict.denied_sent += sender.denied_sent();
  verdict.new_flows += sender.new_flows();
  verdict.probed += sender.probes_sent();
  verdict.delivered += receiver.delivered();
  verdict.duplicated += receiver.duplicated();
  verdict.reordered += receiver.reordered();
  verdict.corrupted += receiver.corrupted();
  verdict.cross_tenant += receiver.cross_tenant();
  verdict.denied_delivered += receiver.denied_delivered();
  verdict.icmp_errors += receiver.icmp_errors();
  verdict.mapping_changed += receiver.mapping_changed();
  const uint64_t answered = std::min(sender.probes_sent(), receiver.probes_delivered());
  verdict.state_lost += sender.probes_sent() - answered;
  verdict.duplicated += receiver.probes_delivered() - answered;
  // A sequence number that was never assigned came from a damaged tag.
  verdict.corrupted += receiver.sequence_end() > sender.sent() ? 1 : 0;
  add_lost_ranges(sender, receiver, verdict);
}

}  // namespace

bool Window::has_tenant(uint32_t tenant) const {
  return tenants.empty() || std::ranges::find(tenants, tenant) != tenants.end();
}

uint64_t Verdict::count_violations_except_loss() const {
  return duplicated + reordered + corrupted + cross_tenant + denied_delivered + state_lost +
         mapping_changed;
}

Verdict compute_verdict(const proto::TrafficResults& results, std::optional<uint32_t> tenant) {
  Verdict verdict;
  if (results.version() != kResultsVersion) {
    verdict.invalid_reason = fmt::format("the traffic results have version {}, expected {}",
                                         results.version(), kResultsVersion);
    return verdict;
  }
  std::map<std::tuple<uint32_t, uint32_t, bool>, Stream> streams;
  size_t record_count = 0;
  const auto add_records = [&](const auto& records, auto member) {
    for (const auto& record : records) {
      if (const proto::StreamId& id = record.stream(); !tenant || id.tenant() == *tenant) {
        streams[{id.tenant(), id.path(), id.reverse()}].*member = &record;
        ++record_count;
      }
    }
  };
  add_records(results.senders(), &Stream::sender);
  add_records(results.receivers(), &Stream::receiver);
  if (2 * streams.size() != record_count || std::ranges::any_of(streams, [](const auto& entry) {
        return entry.second.sender == nullptr || entry.second.receiver == nullptr;
      })) {
    verdict.invalid_reason = "each stream needs exactly one sender record and one receiver record";
    return verdict;
  }
  for (const auto& [key, stream] : streams) {
    add_stream(*stream.sender, *stream.receiver, verdict);
  }
  if (verdict.generator_dropped > 0) {
    verdict.invalid_reason = fmt::format(
        "the generator could not write {} packets to its attachments", verdict.generator_dropped);
  } else if (verdict.scheduled_sent * 100 < verdict.scheduled * 99) {
    verdict.invalid_reason = fmt::format("the generator sent {} of {} scheduled packets, under 99%",
                                         verdict.scheduled_sent, verdict.scheduled);
  }
  return verdict;
}

std::vector<LostRange> list_lost_outside(const Verdict& verdict,
                                         const std::vector<Window>& fault_windows) {
  std::vector<LostRange> ranges;
  for (const LostRange& range : verdict.lost_ranges) {
    const bool is_exempted = std::ranges::any_of(fault_windows, [&](const Window& window) {
      return range.begin < window.end && window.begin < range.end &&
             window.has_tenant(range.stream.tenant());
    });
    if (!is_exempted) {
      ranges.push_back(range);
    }
  }
  std::ranges::sort(ranges, {}, &LostRange::begin);
  return ranges;
}

uint64_t count_lost_outside(const Verdict& verdict, const std::vector<Window>& fault_windows) {
  uint64_t count = 0;
  for (const LostRange& range : list_lost_outside(verdict, fault_windows)) {
    count += range.count;
  }
  return count;
}

uint64_t count_sent_packets(const proto::TrafficResults& results, const Window& window) {
  uint64_t count = 0;
  for (const proto::SenderRecord& sender : results.senders()) {
    if (!window.has_tenant(sender.stream().tenant())) {
      continue;
    }
    for (int run = 0; run < sender.run_lengths_size(); ++run) {
      const Time time = sender.run_intervals(run) * kRunInterval;
      count += window.begin <= time && time < window.end ? sender.run_lengths(run) : 0;
    }
  }
  return count;
}

}  // namespace zinnia::traffic

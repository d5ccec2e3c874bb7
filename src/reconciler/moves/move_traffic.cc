#include "reconciler/moves/move_traffic.h"

#include <algorithm>
#include <cmath>

#include "reconciler/state/endpoint_groups.h"
#include "reconciler/state/slice_reports.h"
#include "reconciler/timeouts.h"

namespace zinnia::reconciler {
namespace {

constexpr Duration kReportLifetime = 60s;
// A replica that sees a move later than this may already have counted some of its drops.
constexpr double kMaxStartDelayS = 0.5;
// A switch may have begun the first one before the commit.
constexpr uint64_t kAwaitedLoadReportCount = 2;

// The processes that count the drops of `slice`.
std::vector<proto::Member> list_hosts(const StoreCache& store, const proto::SliceRecord& slice) {
  std::vector<proto::Member> hosts;
  for (const EndpointId id : list_endpoint_ids(slice)) {
    if (const proto::VSwitchRecord* vswitch = store.find_vswitch(id)) {
      hosts.push_back(get_primary(vswitch->placement().current()));
    } else if (const proto::AttachmentRecord* attachment = store.find_attachment(id)) {
      std::ranges::move(list_active_gateways(*attachment), std::back_inserter(hosts));
    }
  }
  return hosts;
}

uint64_t count_load_reports(const ClusterState& state, const IncarnationId& incarnation) {
  const Session* session = state.observations.find_session(incarnation);
  return session != nullptr ? session->load_report_count : 0;
}

uint64_t count_failovers(const StoreCache& store, const proto::MoveRecord& move) {
  const proto::VSwitchRecord* vswitch = store.find_vswitch(move.vswitch_id());
  return vswitch != nullptr ? vswitch->failover_count() : 0;
}

}  // namespace

void MoveTrafficRecorder::record_reports(const proto::SwitchMessage& message, Time now) {
  for (; !report_times_.empty() && report_times_.front().first + kReportLifetime < now;
       report_times_.pop_front()) {
    reports_.erase(report_times_.front().second);
  }
  for (const proto::MoveReport& report : message.move_reports()) {
    const MoveKey key{report.endpoint_id(), report.move_key()};
    reports_[key].push_back(report);
    report_times_.emplace_back(now, key);
  }
}

MoveTrafficRecorder::Measurement MoveTrafficRecorder::start_measurement(
    const Step& step, const proto::MoveRecord& move, const proto::SliceRecord& slice) const {
  Measurement measurement{.slice_id = slice.id(),
                          .failover_count = count_failovers(step.store, move)};
  if (std::abs(step.unix_time_s - move.view().started_at_s()) < kMaxStartDelayS &&
      std::ranges::all_of(list_hosts(step.store, slice), [&](const proto::Member& host) {
        return step.state.is_reachable(host);
      })) {
    measurement.former_drops = options_.get_slice_drops(slice.id());
  }
  return measurement;
}

bool MoveTrafficRecorder::write_traffic(Step& step, const proto::MoveRecord& move,
                                        const Measurement& measurement, bool has_all_drops) const {
  const bool is_lane = move.attachment_id() != 0 && move.move_key() != 0;
  const auto* reports =
      find_value(reports_, MoveKey{std::max(move.vswitch_id(), move.attachment_id()),
                                   move.move_key() != 0 ? move.move_key() : move.view().id()});
  if (reports == nullptr ||
      reports->size() != (is_lane || move.view().source() == move.view().target() ? 1U : 2U)) {
    return false;
  }
  proto::MoveView& view = *step.edit_move(move.view().id()).mutable_view();
  proto::MoveTraffic& traffic = *view.mutable_traffic();
  for (const proto::MoveReport& report : *reports) {
    traffic.set_packets_entered(traffic.packets_entered() + report.packets_in());
    traffic.set_packets_left(traffic.packets_left() + report.packets_out());
    traffic.set_packets_dropped(traffic.packets_dropped() + report.packets_dropped());
    view.set_pause_s(view.pause_s() + static_cast<double>(report.pause_ns()) / 1e9);
  }
  traffic.set_slice_drops_incomplete(!has_all_drops);
  if (const auto& former_drops = measurement.former_drops) {
    for (const auto& [reason, count] : options_.get_slice_drops(measurement.slice_id)) {
      if (const uint64_t former_count =
              former_drops->contains(reason) ? former_drops->at(reason) : 0;
          count > former_count) {
        (*traffic.mutable_slice_drops())[reason] = count - former_count;
      }
    }
  }
  return true;
}

void MoveTrafficRecorder::reconcile_move(Step& step, const std::string& key) {
  const RecordPointer record = options_.get_slice_drops ? step.store.find_record(key) : nullptr;
  const proto::MoveRecord& move = record ? record->move() : proto::MoveRecord::default_instance();
  const proto::SliceRecord* slice = record ? step.store.find_slice(move.view().slice()) : nullptr;
  const bool is_committed = move.view().state() == proto::MoveView::STATE_COMMITTED;
  if (slice == nullptr || move.view().has_resharding() || move.view().has_traffic() ||
      move.view().started_at_s() == 0 || (is_finished(move) && !is_committed)) {
    measurements_.erase(key);
    return;
  }
  Measurement* measurement = find_value(measurements_, key);
  if (measurement == nullptr && !is_committed) {
    measurements_[key] = start_measurement(step, move, *slice);
  }
  if (measurement == nullptr || !is_committed) {
    return;
  }
  if (measurement->committed_at == kNever) {
    // The reports omit earlier attempts, and what another primary has processed.
    if (move.attempt_count() > 1 ||
        count_failovers(step.store, move) != measurement->failover_count) {
      measurements_.erase(key);
      return;
    }
    measurement->committed_at = step.now;
    for (const proto::Member& host : list_hosts(step.store, *slice)) {
      measurement->report_counts[host.incarnation()] =
          count_load_reports(step.state, host.incarnation());
    }
  }
  const bool has_all_drops =
      measurement->former_drops.has_value() &&
      std::ranges::all_of(measurement->report_counts, [&](const auto& entry) {
        return count_load_reports(step.state, entry.first) >=
               entry.second + kAwaitedLoadReportCount;
      });
  const bool has_timed_out = step.has_elapsed(measurement->committed_at, kSilenceTimeout);
  if ((has_all_drops || has_timed_out) && write_traffic(step, move, *measurement, has_all_drops)) {
    return;
  }
  if (has_timed_out) {
    measurements_.erase(key);
  } else {
    step.schedule_retry(kMemberFailureTimeout);
  }
}

}  // namespace zinnia::reconciler

#include "node/endpoint_queries.h"

#include <fmt/core.h>

#include "function/common/mix_hash.h"
#include "function/firewall/rule_counters.h"
#include "function/nat/nat_log.h"

namespace zinnia {
namespace {

constexpr uint32_t kMaxFlowsPerQuery = 256;

const Replica* find_replica(const EndpointRegistry& endpoints, EndpointId id) {
  const HostedVSwitch* vswitch = endpoints.find_vswitch(id);
  return vswitch == nullptr ? nullptr : vswitch->get_replica();
}

bool holds_state(const EndpointRegistry& endpoints, EndpointId id) {
  const Replica* replica = find_replica(endpoints, id);
  return replica != nullptr ? replica->get_role() != proto::ReplicaStatus::ROLE_LEARNER &&
                                  replica->get_role() != proto::ReplicaStatus::ROLE_RETIRED
                            : endpoints.find_attachment(id) != nullptr;
}

void read_flows(const EndpointRegistry& endpoints, const proto::Query::Flows& query, Time now,
                proto::QueryReply& reply) {
  const Replica* replica = find_replica(endpoints, query.vswitch_id());
  if (replica == nullptr || replica->get_role() == proto::ReplicaStatus::ROLE_LEARNER) {
    reply.set_error(
        fmt::format("the switch holds no complete replica of vswitch {}", query.vswitch_id()));
    return;
  }
  const ReplicaState& state = replica->get_log().get_state();
  reply.set_next_cursor(
      state.get_pipeline().read_flows(query.cursor(), std::min(query.limit(), kMaxFlowsPerQuery),
                                      state.get_clock(now), *reply.mutable_flows()));
}

void read_mapping_log(const EndpointRegistry& endpoints, const proto::Query::MappingLog& query,
                      bool has_barrier, Time now, proto::QueryReply& reply) {
  const Replica* replica = find_replica(endpoints, query.vswitch_id());
  if (replica == nullptr || replica->get_term() == nullptr) {
    reply.set_error(fmt::format("the switch is not the primary of vswitch {}", query.vswitch_id()));
    return;
  }
  const ReplicaState& state = replica->get_log().get_state();
  if (const NatLog* log = state.get_pipeline().find_mapping_log(query.function())) {
    // Without a barrier the page ends with the committed records, so the reader need not wait.
    Time end_clock = kNever;
    if (!has_barrier) {
      const Time uncommitted_since = replica->get_log().get_uncommitted_since();
      end_clock = uncommitted_since == kNever ? kNever : state.get_clock(uncommitted_since);
      reply.set_log_position(reply.commit_position());
    }
    log->read_records(query.first_sequence(), std::min(query.limit(), kMaxFlowsPerQuery),
                      state.get_clock(now), *reply.mutable_mapping_log(), end_clock);
    reply.mutable_mapping_log()->set_log_id(mix_hash(
        mix_hash(query.vswitch_id(), state.get_metadata().generation), log->get_function_id()));
  }
}

absl::Status trace_frame(const EndpointRegistry& endpoints, const proto::TraceQuery& query,
                         Time now, proto::TraceHop& hop) {
  const Replica* replica = find_replica(endpoints, query.vswitch_id());
  if (replica == nullptr || replica->get_term() == nullptr) {
    return absl::UnavailableError(
        fmt::format("the switch is not the primary of vswitch {}", query.vswitch_id()));
  }
  const ReplicaState& state = replica->get_log().get_state();
  FunctionGuard& guard = *endpoints.find_slice_of(query.vswitch_id())->get_context().local.guard;
  absl::Status status = absl::InternalError("the traced packet crashed a function");
  if (guard.run_guarded(query.vswitch_id(), [&] {
        status = state.get_pipeline().trace_frame(query, state.get_clock(now), hop);
      }) == FunctionGuard::Outcome::kFatalFault) {
    guard.stop_process([] {});
  }
  return status;
}

absl::Status read_capture(const EndpointRegistry& endpoints, const proto::CaptureQuery& query,
                          Time now, proto::CapturePage& page) {
  const auto record = endpoints.get_counter_records().find(query.attachment_id());
  const bool is_start = query.request().action() == proto::CaptureRequest::ACTION_START;
  if (is_start
          ? endpoints.find_attachment(query.attachment_id()) == nullptr
          : record == endpoints.get_counter_records().end() || record->second.captures == nullptr) {
    return {is_start ? absl::StatusCode::kUnavailable : absl::StatusCode::kNotFound,
            fmt::format("the switch does not hold attachment {}", query.attachment_id())};
  }
  return record->second.captures->answer_query(query, now, page);
}

// Appends the barrier that `query` asks for, and adds a primary's view and positions to `reply`.
absl::Status add_log_positions(const EndpointRegistry& endpoints, const proto::Query& query,
                               Time now, proto::QueryReply& reply) {
  const EndpointId id = query.has_trace()   ? query.trace().vswitch_id()
                        : query.has_flows() ? query.flows().vswitch_id()
                                            : query.mapping_log().vswitch_id();
  const Replica* replica = find_replica(endpoints, id);
  if (query.needs_barrier() && (replica == nullptr || !replica->append_barrier(now))) {
    return absl::UnavailableError(
        fmt::format("the switch is not the primary of vswitch {}, or reaches no backup", id));
  }
  if (replica != nullptr && replica->get_term() != nullptr) {
    reply.set_epoch(replica->get_log().get_view().epoch);
    reply.set_term(replica->get_log().get_view().term);
    reply.set_log_position(replica->get_log().get_position());
    reply.set_commit_position(replica->get_term()->get_shipper().get_commit_position());
    if (const auto* shards = replica->get_log().get_state().get_metadata().find_shards()) {
      reply.set_shard_map_version(shards->version());
    }
  }
  return absl::OkStatus();
}

absl::Status read_vswitch(const EndpointRegistry& endpoints, const proto::Query& query, Time now,
                          proto::QueryReply& reply) {
  if (absl::Status status = add_log_positions(endpoints, query, now, reply); !status.ok()) {
    return status;
  }
  if (query.has_trace()) {
    return trace_frame(endpoints, query.trace(), now, *reply.mutable_trace());
  }
  if (query.has_mapping_log()) {
    read_mapping_log(endpoints, query.mapping_log(), query.needs_barrier(), now, reply);
  } else {
    read_flows(endpoints, query.flows(), now, reply);
  }
  return absl::OkStatus();
}

}  // namespace

proto::QueryReply answer_endpoint_query(const EndpointRegistry& endpoints,
                                        const proto::Query& query, Time now) {
  proto::QueryReply reply;
  reply.set_time_ns(now.count());
  const absl::Status status =
      query.has_capture() ? read_capture(endpoints, query.capture(), now, *reply.mutable_capture())
                          : read_vswitch(endpoints, query, now, reply);
  if (!status.ok()) {
    reply.set_error(std::string(status.message()));
    reply.set_error_code(status.raw_code());
  }
  return reply;
}

EndpointId add_endpoint_statistics(const EndpointRegistry& endpoints, SliceId slice_id,
                                   EndpointId first_id, size_t max_count,
                                   proto::LoadReport& report) {
  const auto& records = endpoints.get_counter_records();
  for (auto entry = records.lower_bound(first_id); entry != records.end(); ++entry) {
    const auto& [id, record] = *entry;
    if (max_count-- == 0) {
      return id;
    }
    if (slice_id != 0 && record.slice_id != slice_id) {
      continue;
    }
    proto::EndpointStatistics statistics = record.build_statistics(id);
    statistics.set_lacks_state(!holds_state(endpoints, id));
    const HostedVSwitch* vswitch = endpoints.find_vswitch(id);
    if (vswitch != nullptr) {
      vswitch->add_statistics(statistics);
      report.set_memory_bytes(report.memory_bytes() + vswitch->get_config_bytes());
    }
    if (slice_id == 0) {
      // Only queries use them, and their megabytes would delay every other report of the switch.
      std::ranges::for_each(*statistics.mutable_functions(), remove_rule_counters);
    }
    if (vswitch != nullptr || endpoints.find_attachment(id) != nullptr ||
        !statistics.drops().empty() || statistics.packets_in() != 0 ||
        statistics.packets_out() != 0 || statistics.skipped_gaps() != 0) {
      *report.add_endpoints() = std::move(statistics);
    }
  }
  return 0;
}

}  // namespace zinnia

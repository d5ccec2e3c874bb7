#include "replication/guarded_pipeline.h"

namespace zinnia {
namespace {

using Outcome = FunctionGuard::Outcome;

// A timer that faults is due again at once.
constexpr Duration kTimerRetryInterval = 1s;

}  // namespace

bool GuardedPipeline::is_faulty_input(uint32_t link_index, uint64_t offset) const {
  const LinkStreamId stream = get_input_id(link_index);
  const auto retry = retry_ends_.find(stream);
  return (retry != retry_ends_.end() && offset < retry->second) ||
         offset < context_.slice.get_quarantine(stream).end;
}

bool GuardedPipeline::is_quarantined(uint32_t link_index, uint64_t offset) const {
  const ByteRange quarantine = context_.slice.get_quarantine(get_input_id(link_index));
  return quarantine.begin <= offset && offset < quarantine.end;
}

std::optional<GuardedPipeline::BatchResult> GuardedPipeline::process_batch(
    uint32_t link_index, uint32_t port, uint64_t offset, const RecordBatch& batch, Bytes original,
    const BatchTime& time, bool needs_outputs) {
  const ByteRange range{offset, offset + batch.bytes.size()};
  BatchResult result;
  if ((!has_faulty_input() || !is_quarantined(link_index, offset)) &&
      run_or_undo(link_index, range, [&] {
        Pipeline& pipeline = state_.get_pipeline();
        const std::optional<uint32_t> common_port =
            pipeline.run_functions(port, batch.bodies, time);
        result.common_port = needs_outputs ? std::nullopt : common_port;
        result.outputs = result.common_port.has_value() ? Outputs() : pipeline.collect_outputs();
      })) [[likely]] {
    return result;
  }
  std::ranges::copy(original, batch.bytes.begin());
  if (batch.bodies.size() > 1) {
    retry_ends_[get_input_id(link_index)] = range.end;
    return std::nullopt;
  }
  state_.get_unlogged_drops().count_drop(proto::DROP_REASON_FUNCTION_FAULT);
  return BatchResult();
}

std::optional<ByteVector> GuardedPipeline::share_values(Time clock, bool is_complete) {
  ByteVector report;
  if (run_or_undo(kNoLink, {},
                  [&] { report = state_.get_pipeline().share_values(clock, is_complete); })) {
    return report;
  }
  return std::nullopt;
}

GuardedPipeline::Outputs GuardedPipeline::run_timers(const BatchTime& time) {
  Outputs outputs;
  if (run_or_undo(kNoLink, {}, [&] { outputs = state_.get_pipeline().run_timers(time); })) {
    return outputs;
  }
  timer_retry_time_ = time.clock + kTimerRetryInterval;
  return {};
}

[[gnu::always_inline]] inline bool GuardedPipeline::run_or_undo(uint32_t link_index,
                                                                const ByteRange& range,
                                                                absl::FunctionRef<void()> call) {
  FunctionGuard& guard = *context_.slice.local.guard;
  DropCounters& drops = state_.get_unlogged_drops();
  if (drops.get_total() != former_drops_.get_total()) {
    former_drops_ = drops;
  }
  const UndoLog::Mark mark = state_.get_store().get_undo_mark();
  const Outcome outcome = guard.run_guarded(context_.id, call);
  if (outcome == Outcome::kCompleted) [[likely]] {
    return true;
  }
  if (outcome == Outcome::kFatalFault || guard.run_guarded(context_.id, [&] {
        state_.get_store().undo_changes(mark);
        state_.get_pipeline().recreate_functions(drops);
      }) != Outcome::kCompleted) {
    guard.stop_process([&] { send_quarantine({get_input_id(link_index), range}); });
  }
  drops = former_drops_;
  ++fault_count_;
  return false;
}

void GuardedPipeline::send_quarantine(const Quarantine& input) const {
  for (const proto::Member& member : state_.get_replica_set().members()) {
    if (const Address address{member.address()}; address != context_.slice.local.address) {
      context_.slice.get_writer(address).send_message(MessageType::kQuarantine, view_object(input));
    }
  }
  context_.slice.local.outbox.flush();
}

}  // namespace zinnia

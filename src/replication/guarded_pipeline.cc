#include "replication/guarded_pipeline.h"

namespace zinnia {
namespace {

using Outcome = FunctionGuard::Outcome;

// A timer that faults is due again at once.
constexpr Duration kTimerRetryInterval = 1s;

}  // namespace

size_t GuardedPipeline::get_batch_limit(uint32_t link_index, uint64_t offset) const {
  const LinkStreamId stream = state_.get_links()[link_index].end.get_input_id();
  const auto retry = retry_ends_.find(stream);
  const bool is_retry = retry != retry_ends_.end() && offset < retry->second;
  return is_retry || offset < context_.slice.get_quarantine(stream).end
             ? 1
             : state_.get_pipeline().get_batch_limit();
}

std::optional<GuardedPipeline::BatchResult> GuardedPipeline::process_batch(
    uint32_t link_index, uint32_t port, uint64_t offset, const RecordBatch& batch, Bytes original,
    const BatchTime& time, bool needs_outputs) {
  const Quarantine input{state_.get_links()[link_index].end.get_input_id(),
                         {offset, offset + batch.bytes.size()}};
  const ByteRange quarantine = context_.slice.get_quarantine(input.stream);
  BatchResult result;
  if ((offset < quarantine.begin || offset >= quarantine.end) && run_or_undo(input, [&] {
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
    retry_ends_[input.stream] = input.range.end;
    return std::nullopt;
  }
  state_.get_unlogged_drops().count_drop(proto::DROP_REASON_FUNCTION_FAULT);
  return BatchResult();
}

std::optional<ByteVector> GuardedPipeline::share_values(Time clock, bool is_complete) {
  ByteVector report;
  if (run_or_undo({}, [&] { report = state_.get_pipeline().share_values(clock, is_complete); })) {
    return report;
  }
  return std::nullopt;
}

GuardedPipeline::Outputs GuardedPipeline::run_timers(const BatchTime& time) {
  Outputs outputs;
  if (run_or_undo({}, [&] { outputs = state_.get_pipeline().run_timers(time); })) {
    return outputs;
  }
  timer_retry_time_ = time.clock + kTimerRetryInterval;
  return {};
}

bool GuardedPipeline::run_or_undo(const Quarantine& input, absl::FunctionRef<void()> call) {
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
    guard.stop_process([&] { send_quarantine(input); });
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

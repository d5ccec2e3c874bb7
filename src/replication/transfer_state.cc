#include "replication/transfer_state.h"

#include <array>

namespace zinnia {
namespace {

using State = proto::TransferState;

struct Transition {
  TransferRole role;
  TransferStage stage;
  TransferStage peer_stage;
  TransferStage next_stage;
};

constexpr auto kTransitions = std::to_array<Transition>({
    {TransferRole::kTarget, State::STAGE_IDLE, State::STAGE_COPYING, State::STAGE_COPYING},
    {TransferRole::kTarget, State::STAGE_COPYING, State::STAGE_COPIED, State::STAGE_READY},
    {TransferRole::kSource, State::STAGE_COPIED, State::STAGE_READY, State::STAGE_READY},
    {TransferRole::kTarget, State::STAGE_READY, State::STAGE_CUT_OVER, State::STAGE_CUT_OVER},
    {TransferRole::kSource, State::STAGE_CUT_OVER, State::STAGE_CUT_OVER, State::STAGE_FORWARDING},
    {TransferRole::kTarget, State::STAGE_CUT_OVER, State::STAGE_FORWARDING, State::STAGE_FINISHED},
    {TransferRole::kTarget, State::STAGE_IDLE, State::STAGE_ABORTED, State::STAGE_ABORTED},
});

bool has_cut_over(TransferStage stage) {
  return stage == State::STAGE_CUT_OVER || stage == State::STAGE_FORWARDING ||
         stage == State::STAGE_FINISHED;
}

}  // namespace

std::optional<TransferRole> find_transfer_role(const proto::EndpointGroup& shards,
                                               uint32_t shard_index) {
  if (shards.has_transfer() && shards.transfer().source_index() == shard_index) {
    return TransferRole::kSource;
  }
  if (shards.has_transfer() && shards.transfer().target_index() == shard_index) {
    return TransferRole::kTarget;
  }
  return std::nullopt;
}

bool is_copy_stage(TransferStage stage) {
  return stage == State::STAGE_COPYING || stage == State::STAGE_COPIED ||
         stage == State::STAGE_READY;
}

bool is_final_stage(TransferStage stage) {
  return stage == State::STAGE_FINISHED || stage == State::STAGE_ABORTED ||
         stage == State::STAGE_LOST;
}

TransferStage follow_peer_stage(TransferRole role, TransferStage stage, TransferStage peer_stage) {
  if (is_copy_stage(stage) &&
      (peer_stage == State::STAGE_DISCARDING || peer_stage == State::STAGE_ABORTED)) {
    return role == TransferRole::kSource ? State::STAGE_ABORTED : State::STAGE_DISCARDING;
  }
  for (const Transition& entry : kTransitions) {
    if (entry.role == role && entry.stage == stage && entry.peer_stage == peer_stage) {
      return entry.next_stage;
    }
  }
  return stage;
}

std::string compute_bucket_owners(const proto::EndpointGroup& shards, TransferStage stage) {
  const proto::BucketTransfer& transfer = shards.transfer();
  // A source without its log may have cut over.
  const bool is_at_target = has_cut_over(stage) || stage == State::STAGE_LOST;
  std::string owners = shards.bucket_owners();
  if (is_at_target || is_copy_stage(stage) || stage == State::STAGE_DISCARDING) {
    for (const uint8_t bucket : view_string(transfer.buckets())) {
      owners[bucket] =
          static_cast<char>(is_at_target ? transfer.target_index() : transfer.source_index());
    }
  }
  return owners;
}

proto::BucketTransferStatus build_transfer_status(const State& state) {
  proto::BucketTransferStatus status;
  status.set_id(state.id());
  status.set_is_ready(state.stage() == State::STAGE_READY || has_cut_over(state.stage()));
  status.set_is_committed(has_cut_over(state.stage()));
  status.set_is_finished(is_final_stage(state.stage()));
  status.set_refusal(state.refusal());
  *status.mutable_steering_exceptions() = state.steering_exceptions();
  status.set_pause_ns(state.pause_ns());
  status.set_bytes_copied(state.bytes_copied());
  status.set_entries_copied(state.entries_copied());
  return status;
}

}  // namespace zinnia

#pragma once

// A rotation has three states of SliceKeys: both keys accepted and the old one sent, both accepted
// and the new one sent, and the new one alone. Each begins once every switch of the slice has
// confirmed the previous one, so no switch ever receives a frame under a key that it lacks.

#include "reconciler/state/step.h"
#include "zinnia/keys.pb.h"

namespace zinnia::reconciler {

// Adds a random key. The first key of a slice is also its send key.
void add_slice_key(const StoreCache& store, const ReconcilerOptions& options,
                   proto::SliceKeys& keys);

// Queues the rotation while another runs, whose key a switch that has left the slice may know.
// `former_key_id` is zero at first, and keeps a request that is evaluated again from rotating
// twice.
absl::Status start_key_rotation(Step& step, const std::string& slice_name,
                                const ReconcilerOptions& options, uint32_t& former_key_id);

// When this controller replica first saw `keys_version` confirmed by every switch.
struct KeyTimers {
  uint64_t keys_version = 0;
  Time confirmed_at = kNever;
};

// Adopts the keys that the switches use if the store has lost them, and advances a rotation.
void reconcile_keys(Step& step, const proto::SliceRecord& slice, const ReconcilerOptions& options,
                    KeyTimers& timers);

proto::KeyStatus build_key_status(const ClusterState& state, const proto::SliceRecord& slice);

}  // namespace zinnia::reconciler

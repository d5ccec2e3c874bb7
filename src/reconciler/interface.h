#pragma once

// The values that enter and leave a Reconciler.

#include <absl/status/status.h>

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <variant>
#include <vector>

#include "base/feature_level.h"
#include "base/time.h"
#include "zinnia/api.pb.h"
#include "zinnia/control.pb.h"

namespace zinnia {

namespace proto {
class StoreRecord;
}

// The reconciler owns every store key with this prefix. Keys in this interface include it.
inline constexpr std::string_view kStateKeyPrefix = "/zinnia/state/";

// Chosen by the caller; nonzero and never reused.
using ConnectionId = uint64_t;
using RequestId = uint64_t;

struct StateEvent {
  std::string key;
  // Absent for a deletion.
  std::optional<std::string> value;
  int64_t mod_revision = 0;
  // The parsed `value`, which is then not read. Optional.
  std::shared_ptr<const proto::StoreRecord> record{};
};

struct StateTransaction {
  struct Comparison {
    std::string key;
    // Zero requires that the key is absent.
    int64_t mod_revision = 0;
  };
  struct Write {
    std::string key;
    // Absent for a deletion.
    std::optional<std::string> value;
  };
  uint64_t id = 0;
  std::vector<Comparison> comparisons;
  // Applied atomically if every comparison holds. No key appears twice.
  std::vector<Write> writes;
};

// kUnknown covers timeouts and errors: the transaction may have committed, or may still commit.
enum class TransactionOutcome { kSuccess, kConflict, kUnknown };

struct ApplySliceRequest {
  proto::SliceSpec spec;
  // Validates and plans, and changes nothing.
  bool dry_run = false;
  // Allows only the changes in tenant_policy.h.
  bool is_by_tenant = false;
  // Ends links without waiting for their packets.
  bool allows_packet_loss = false;
};
struct RotateKeyRequest {
  std::string slice_name;
};
struct DeleteSliceRequest {
  std::string name;
};
// `id` names an operation, or a move, which selects the move's operation.
struct CancelRequest {
  uint64_t id = 0;
};
// Makes kMaxFeatureLevel the active level.
struct FinalizeUpgradeRequest {
  // Why the controllers are not ready for it. The reconciler checks the switches.
  std::vector<std::string> controller_blockers;
};

using ApiRequest = std::variant<ApplySliceRequest, DeleteSliceRequest, proto::OperationRequest,
                                CancelRequest, proto::RecoverRequest, proto::AcknowledgeRequest,
                                proto::ReleaseRequest, RotateKeyRequest, FinalizeUpgradeRequest>;

struct RequestOrigin {
  // If not empty, at most one of the requests with this key takes effect, at any replica.
  std::string key;
  // An earlier attempt may still be evaluated, so even a result that changes nothing is stored.
  bool is_retry = false;
  // Whether the client has stopped waiting, which cancels the change. Optional.
  std::function<bool()> is_abandoned;
};

struct ApiResponse {
  RequestId request_id = 0;
  // InvalidArgument, NotFound, FailedPrecondition, ResourceExhausted, or Unavailable (no quorum).
  absl::Status status;
  // On success: ApplyReply for an apply, OperationView for an operation or a cancellation,
  // ReleaseReply for a release, and RecoverSiteReply for the recovery of a site.
  std::variant<std::monostate, proto::ApplyReply, proto::OperationView, proto::ReleaseReply,
               proto::RecoverSiteReply>
      body;
};

struct OutgoingMessage {
  ConnectionId connection = 0;
  // With a `refusal`, the caller sends the message and then closes the connection.
  proto::ControllerMessage message;
};

// A computation that is too long for one turn of an event loop.
struct BackgroundJob {
  // Shares no mutable data with the reconciler, so any thread may run it.
  std::function<void()> run;
  // Must be called after `run`, on the reconciler's thread.
  std::function<void()> on_completion = [] {};
};

// Each call builds a bounded part of a view, and the last one returns the view. The reconciler may
// take input between the calls. It must outlive them.
template <typename View>
using ViewBuilder = std::function<std::optional<View>()>;

template <typename View>
View complete_view(const ViewBuilder<View>& builder) {
  std::optional<View> view;
  while (!view) {
    view = builder();
  }
  return *std::move(view);
}

struct ReconcilerOutput {
  // Independent of each other: run them concurrently. Each needs exactly one result.
  std::vector<StateTransaction> transactions;
  std::vector<OutgoingMessage> messages;
  std::vector<ApiResponse> responses;
  std::vector<BackgroundJob> jobs;
  // One line per decision that this replica committed, for the log.
  std::vector<std::string> events;
  // When poll() must be called again if no input arrives.
  Time deadline = kNever;
};

// Where to send a Query about an endpoint.
struct EndpointLocation {
  std::string name;
  uint64_t slice_id = 0;
  uint64_t endpoint_id = 0;
  bool is_vswitch = false;
  // The primary or the gateway.
  std::string switch_name;
  // Absent if that switch is not connected to this replica.
  std::optional<ConnectionId> connection;
  // Of the first shard of a vswitch. The others follow it.
  proto::EndpointGroup shards;
  // Also of the first shard. Changes when flows pass between the shards, or `sharding` is removed.
  uint64_t steering_version = 0;
  // False for a shard that a split has just created, or that a merge has emptied.
  bool has_buckets = true;
  // The rest is set for an attachment only. Its gateway has reported to this replica recently.
  bool is_reachable = false;
  // The linked vswitch, if its primary suspects the gateway and no other replica reaches that.
  uint64_t suspecting_vswitch_id = 0;
  // With `all_active`. Each is named ATTACHMENT:GATEWAY, and has the attachment's ID.
  std::vector<EndpointLocation> lanes;
};

struct ReconcilerOptions {
  std::string replica_name;
  // Returns `size` random bytes. Slice keys come from it.
  std::function<std::string(size_t size)> generate_random_bytes;
  // Returns a slice's reported drops by reason. Without it, no move gets a MoveTraffic.
  std::function<google::protobuf::Map<std::string, uint64_t>(uint64_t slice_id)> get_slice_drops{};
  // Unix time minus the `now` arguments. Used for the timestamps in views only.
  Duration unix_time_offset{};
  // An API request that the store has not confirmed by then fails as Unavailable.
  Duration request_timeout = 3s;
  // Finished operations and automatic moves beyond this count are deleted, oldest first. The same
  // limit applies to each kind of receipt.
  size_t history_limit = 5000;
  // Random bits for the ID offsets of a store that this replica writes first. Zero selects none.
  uint64_t id_seed = 0;
  // The active level of a store that this replica writes first, unless it was restored or rebuilt.
  FeatureLevel initial_feature_level = kMaxFeatureLevel;
  // Limits of all slices together, within which the controllers recover from a restart.
  size_t max_endpoint_count = 16'384;
  size_t max_spec_bytes = size_t{128} << 20;
  // A plan for more switches and vswitches than this is a BackgroundJob.
  size_t max_inline_plan_size = 256;
  // For tests: each poll recomputes the incremental totals, and aborts the process if they differ.
  bool verifies_totals = false;
};

}  // namespace zinnia

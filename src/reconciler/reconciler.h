#pragma once

#include <absl/status/statusor.h>

#include <limits>
#include <memory>
#include <span>

#include "reconciler/interface.h"
#include "zinnia/gateway_group.pb.h"
#include "zinnia/keys.pb.h"
#include "zinnia/upgrade.pb.h"

namespace zinnia {

// Selects the moves that were unfinished at some Unix time from `since_s` to `until_s`.
struct MoveFilter {
  // Empty selects every slice.
  std::string slice;
  double since_s = 0;
  double until_s = std::numeric_limits<double>::max();
  // Omits the moves of deleted slices that had the name `slice`.
  bool omits_former_slices = false;
};

// All decision logic of one controller replica. It performs no I/O and is not thread-safe.
//
// The caller passes inputs to the handle_* functions, then calls poll() and executes its output.
// It also calls poll() at the output's deadline: a much later call is taken as a pause of this
// process, during which no timeout runs.
class Reconciler {
 public:
  Reconciler(ReconcilerOptions options, Time now);
  ~Reconciler();

  // Replaces the cache with every key under kStateKeyPrefix as of `revision`. Required first, and
  // again whenever the watch cannot resume. Nothing is decided or sent before the first snapshot.
  // `generation` rises with each rebuild or restore of the store, which restarts its revisions.
  // The store holds every write of the `lossless_rebuild_count` generations before it, unless a
  // switch has seen the last of them beyond a nonzero `former_revision`.
  void handle_store_snapshot(std::span<const StateEvent> entries, int64_t revision,
                             uint32_t generation, Time now, uint32_t lossless_rebuild_count = 0,
                             int64_t former_revision = 0);
  // Loads a part of the next snapshot, without effect until handle_store_snapshot() adds the rest.
  void stage_snapshot_entries(std::span<const StateEvent> entries, uint32_t generation,
                              uint32_t lossless_rebuild_count, int64_t former_revision);
  // Watch events after the snapshot, in revision order. One revision is never split across calls.
  void handle_store_events(std::span<const StateEvent> events, Time now);
  // `revision` is the store's revision in the reply, and is ignored for kUnknown.
  void handle_transaction_result(uint64_t transaction_id, TransactionOutcome outcome,
                                 int64_t revision, Time now);
  // The replicas that share the work. This replica always counts, whether listed or not.
  // One whose entry in `max_levels` is below the active feature level does no work.
  void set_live_replicas(std::vector<std::string> names,
                         std::map<std::string, FeatureLevel> max_levels = {});

  // Why a connection with `hello` would be refused.
  absl::Status check_hello(const proto::Hello& hello) const;
  // The revision of the cached MetaRecord, if `hello` shows a later one. If the store has no later
  // one either, it was rebuilt from old disks.
  std::optional<int64_t> find_outdated_meta_revision(const proto::Hello& hello) const;
  // The first message of a connection must carry a Hello.
  void handle_switch_message(ConnectionId connection, const proto::SwitchMessage& message,
                             Time now);
  // While a connection is blocked, poll() yields no update for it and its updates coalesce.
  void set_connection_blocked(ConnectionId connection, bool blocked);
  void handle_disconnect(ConnectionId connection, Time now);

  // Yields exactly one ApiResponse from a later poll(), within options.request_timeout unless the
  // request waits behind others that commit.
  void handle_request(RequestId request_id, ApiRequest request, Time now,
                      const RequestOrigin& origin = {});

  // Replaces options.unix_time_offset, which a step of the wall clock changes.
  void set_unix_time_offset(Duration offset);
  // Does a bounded amount of work. If more is left, the output's deadline is immediate.
  ReconcilerOutput poll(Time now);
  // The records read from the cache since the last snapshot, which is the measure of work.
  uint64_t get_read_count() const;

  // Until the first snapshot, the views below are those of an empty store.
  bool is_store_loaded() const;
  // Views of the cache, which may be behind the store.
  // get_cluster_status() leaves `quorum` and `controllers` to the caller.
  proto::ClusterStatus get_cluster_status() const { return complete_view(scan_cluster_status()); }
  // Without the controllers and their blockers.
  proto::UpgradeStatus get_upgrade_status() const;
  std::vector<proto::DetourView> list_detours() const;
  proto::SwitchList list_switches() const { return complete_view(scan_switches()); }
  // Null if the switch is not registered. Valid until the next input.
  const proto::Hello* find_identity(const std::string& switch_name) const;
  absl::StatusOr<proto::SwitchView> get_switch(const std::string& name) const;
  proto::SliceList list_slices() const { return complete_view(scan_slices()); }
  std::vector<uint64_t> list_slice_ids() const;
  proto::ReservationList list_reservations() const { return complete_view(scan_reservations()); }
  absl::StatusOr<proto::SliceView> get_slice(const std::string& name) const;
  // Fails while the views of `slice_name` may show the slice of a former tenant.
  absl::Status check_tenant_access(const std::string& slice_name) const;
  // With defaults applied. Empty if the slice is absent.
  proto::SliceLimits get_slice_limits(const std::string& name) const;
  absl::StatusOr<proto::KeyStatus> get_key_status(const std::string& slice_name) const;
  // Oldest first. A `limit` selects the newest ones, and omits the moves of each operation.
  proto::OperationList list_operations(size_t limit = 0) const {
    return complete_view(scan_operations(limit));
  }
  absl::StatusOr<proto::OperationView> get_operation(uint64_t id) const;
  bool is_operation_running(uint64_t id) const;
  proto::PlannerSettings get_settings() const;
  proto::MoveList list_moves(size_t limit = 0) const { return complete_view(scan_moves(limit)); }
  absl::StatusOr<proto::MoveView> get_move(uint64_t id, const MoveFilter& filter = {}) const;
  // The slice's vswitches, then its attachments.
  absl::StatusOr<std::vector<EndpointLocation>> locate_endpoints(
      const std::string& slice_name) const;

  // The views of the whole cluster, for a caller with an event loop. Each entry is as of the call
  // that built it.
  ViewBuilder<proto::ClusterStatus> scan_cluster_status() const;
  ViewBuilder<proto::SwitchList> scan_switches() const;
  ViewBuilder<proto::SliceList> scan_slices() const;
  ViewBuilder<proto::SiteList> scan_sites() const;
  ViewBuilder<proto::CapacityList> scan_capacity() const;
  ViewBuilder<proto::GatewayGroupList> scan_gateway_groups() const;
  ViewBuilder<proto::ReservationList> scan_reservations() const;
  ViewBuilder<std::vector<proto::AttachmentView>> scan_attachments() const;
  ViewBuilder<proto::OperationList> scan_operations(size_t limit) const;
  ViewBuilder<proto::MoveList> scan_moves(size_t limit, const MoveFilter& filter = {}) const;

 private:
  struct Components;
  std::unique_ptr<Components> components_;
};

}  // namespace zinnia

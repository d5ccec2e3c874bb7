#pragma once

#include <absl/status/statusor.h>

#include <atomic>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "api_client/connection_pool.h"
#include "base/time.h"
#include "tls/identity.h"
#include "zinnia/api.pb.h"
#include "zinnia/gateway_group.pb.h"
#include "zinnia/keys.pb.h"
#include "zinnia/monitoring.pb.h"
#include "zinnia/upgrade.pb.h"

namespace zinnia {

struct ApiClientOptions {
  // HOST:PORT of each controller's API.
  std::vector<std::string> endpoints;
  Duration connect_timeout = 1s;
  // How long one endpoint may be silent before the request goes to the next.
  Duration request_timeout = 10s;
  // How long to repeat the round of endpoints while all are unavailable. Zero tries each once.
  Duration retry_timeout = 5s;
  TlsIdentityPointer tls;
};

// Checks that `endpoint` is HOST:PORT.
absl::Status validate_endpoint(std::string_view endpoint);

// A blocking, thread-safe client of the HTTP API in api.proto.
//
// A request goes to the endpoint that answered last, and to the next one after a connection
// failure, a timeout or HTTP status 429 or 502 to 504. A change carries a request ID, so only
// one of its attempts takes effect.
//
// An error carries the controller's text. Its code is INVALID_ARGUMENT for HTTP status 400,
// NOT_FOUND for 404, FAILED_PRECONDITION for 409 and UNAVAILABLE if no endpoint served the request.
class ApiClient {
 public:
  explicit ApiClient(ApiClientOptions options) : options_(std::move(options)) {}

  const ApiClientOptions& get_options() const { return options_; }
  // Sends the following requests to the endpoint after the one that answered last.
  void select_next_endpoint() { ++endpoint_index_; }

  // From an endpoint with a quorum, or else from the first that answers.
  absl::StatusOr<proto::ClusterStatus> get_status();

  absl::StatusOr<proto::SwitchList> list_switches();
  absl::StatusOr<proto::SwitchView> get_switch(std::string_view name);

  absl::StatusOr<proto::SliceList> list_slices();
  absl::StatusOr<proto::SliceView> get_slice(std::string_view name);
  // With `dry_run`, the controller checks `slice` against the cluster and changes nothing.
  absl::StatusOr<proto::ApplyReply> apply_slice(const proto::SliceSpec& slice, bool dry_run = false,
                                                bool allows_packet_loss = false);
  absl::Status delete_slice(std::string_view name);
  absl::StatusOr<proto::SiteList> list_sites();
  absl::StatusOr<proto::CapacityList> list_capacity();
  absl::StatusOr<proto::GatewayGroupList> list_gateway_groups();
  absl::StatusOr<proto::ReservationList> list_reservations();
  absl::StatusOr<proto::ReleaseReply> release_addresses(const proto::ReleaseRequest& request);
  absl::StatusOr<proto::SliceStatistics> get_slice_statistics(std::string_view name);
  // Reads one page. `cursor` is 0 or the previous page's next_cursor.
  absl::StatusOr<proto::FlowList> list_flows(std::string_view slice, std::string_view vswitch,
                                             uint64_t limit, uint64_t cursor = 0,
                                             bool is_stale_allowed = false);
  // One page of a NAT's mapping log. Empty names select the only vswitch and the only NAT.
  absl::StatusOr<proto::MappingLogPage> read_mapping_log(std::string_view slice,
                                                         std::string_view vswitch,
                                                         std::string_view function,
                                                         uint64_t first_sequence,
                                                         bool is_stale_allowed = false);

  // Generates a random idempotency_key if `request` has none. Does not wait for the operation.
  absl::StatusOr<proto::OperationView> start_operation(proto::OperationRequest request);
  absl::StatusOr<proto::OperationList> list_operations();
  absl::StatusOr<proto::OperationList> list_operations_without_moves();
  absl::StatusOr<proto::OperationView> get_operation(uint64_t id);
  absl::StatusOr<proto::OperationView> cancel_operation(uint64_t id);

  // Starts a rotation unless one is running, and does not wait for it.
  absl::StatusOr<proto::KeyStatus> rotate_key(std::string_view slice);
  absl::StatusOr<proto::KeyStatus> get_key_status(std::string_view slice);

  absl::StatusOr<proto::PlannerSettings> get_settings();

  absl::StatusOr<proto::UpgradeStatus> get_upgrade_status();
  absl::StatusOr<proto::UpgradeStatus> finalize_upgrade();

  absl::StatusOr<proto::MoveList> list_moves();
  // The moves that were unfinished at some Unix time in the range. Empty and zero values select
  // all.
  absl::StatusOr<proto::MoveList> find_moves(std::string_view slice, double since_s,
                                             double until_s);
  absl::StatusOr<proto::MoveView> get_move(uint64_t id);

  // Returns up to `limit` events after `cursor`, or the newest ones if that is empty. If there are
  // none, it waits for one, for up to half of the request timeout if `should_wait`.
  absl::StatusOr<proto::EventList> list_events(std::string_view cursor, uint64_t limit,
                                               bool should_wait);
  absl::StatusOr<proto::Trace> trace_frame(std::string_view slice,
                                           const proto::TraceRequest& request);
  absl::StatusOr<proto::CaptureReply> read_capture(std::string_view slice,
                                                   const proto::CaptureRequest& request);

  // Returns once the request is stored. The slice's health shows the result.
  absl::Status force_recovery(const proto::RecoverRequest& request);
  // Repeats the request until no further vswitch waits for `request.site`. Adds the vswitches that
  // recover to `total`, also if a later one is refused.
  absl::Status recover_site(const proto::RecoverRequest& request, proto::RecoverSiteReply& total);
  absl::Status acknowledge_state_loss(const proto::AcknowledgeRequest& request);
  absl::StatusOr<proto::BackupReply> write_backup();

 private:
  // Returns the reply's body. `target` is percent-encoded.
  absl::StatusOr<std::string> send_request(const std::string& method, const std::string& target,
                                           const std::string& body = "");

  const ApiClientOptions options_;
  std::atomic<size_t> endpoint_index_ = 0;
  // After `options_`, whose TLS identity its connections use.
  ConnectionPool connections_;
};

}  // namespace zinnia

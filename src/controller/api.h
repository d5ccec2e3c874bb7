#pragma once

#include <atomic>
#include <filesystem>
#include <functional>
#include <string>
#include <vector>

#include "controller/controller.h"
#include "controller/http_server.h"
#include "controller/shared_problems.h"
#include "controller/switch_queries.h"

namespace zinnia {

struct ApiOptions {
  std::string replica_name;
  // Every configured replica. Empty with an external store.
  std::vector<std::string> cluster_names;
  std::filesystem::path data_directory;
  TlsIdentityPointer tls;
  // Returns what this replica's store member is doing, or nothing. Thread-safe.
  std::function<std::string()> describe_store;
  // Thread-safe.
  std::function<std::vector<std::string>()> list_store_problems;
};

// The handlers of the HTTP API in api.proto. They run on HTTP threads and block on the event loop.
class Api {
 public:
  Api(EventLoop& loop, Controller& controller, ApiOptions options);

  // The routes refer to this object.
  std::vector<HttpRoute> create_routes();

 private:
  using Reply = absl::StatusOr<HttpReply>;

  template <typename Result, typename GetView>
  HttpRoute create_view_route(const std::string& path, const std::string& summary,
                              GetView get_view);
  template <typename Result, typename ScanHistory>
  HttpRoute create_history_route(const std::string& path, const std::string& summary,
                                 const std::vector<std::string>& parameters,
                                 ScanHistory scan_history);
  // Makes `route` refuse a tenant while Reconciler::check_tenant_access() fails.
  void guard_tenant_reads(HttpRoute& route);
  std::vector<HttpRoute> create_slice_routes();
  std::vector<HttpRoute> create_reservation_routes();
  std::vector<HttpRoute> create_key_routes();
  std::vector<HttpRoute> create_operation_routes();
  // These two and get_events() are in monitoring_api.cc.
  std::vector<HttpRoute> create_monitoring_routes();
  HttpRoute create_metrics_route();
  // In upgrade_api.cc.
  std::vector<HttpRoute> create_upgrade_routes();

  proto::ClusterStatus build_status();
  // Of this replica and of the other live ones, each once.
  std::vector<std::string> collect_certificate_problems();
  Reply get_events(const HttpRequest& request);
  Reply get_statistics(const HttpRequest& request);
  // Parses the paging parameters and synchronizes the cache.
  absl::StatusOr<FlowPageRequest> prepare_page_request(const HttpRequest& request);
  Reply get_flows(const HttpRequest& request);
  Reply get_mappings(const HttpRequest& request);
  Reply get_operation(const HttpRequest& request);
  Reply apply_slice(const HttpRequest& request, bool is_dry_run);
  Reply delete_slice(const HttpRequest& request);
  template <typename Body>
  Reply submit_slice_request(int success_status, const HttpRequest& request);
  Reply recover_site(const HttpRequest& request);
  Reply start_operation(const HttpRequest& request);
  Reply cancel_operation(const HttpRequest& request);
  Reply write_backup();

  ApiResponse submit_request(ApiRequest body, const HttpRequest& request);
  absl::Status synchronize_cache(Duration timeout);
  // Makes the cache include every committed write, unless `request` has ?stale=true.
  absl::Status synchronize_cache(const HttpRequest& request);
  // Appends the state of the store member to `message`.
  std::string add_store_description(absl::string_view message) const;

  EventLoop& loop_;
  Controller& controller_;
  const ApiOptions options_;
  const std::string incarnation_;
  const Time start_time_;
  // The last synchronization of the cache has failed.
  std::atomic<bool> has_read_failed_ = false;
  std::atomic<Time> successful_barrier_start_time_{Time::min()};
  std::atomic<Time> failed_barrier_start_time_{Time::min()};
  // Absent without TLS. Used on the loop only.
  std::optional<SharedProblems> certificate_problems_;
};

}  // namespace zinnia

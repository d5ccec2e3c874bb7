#pragma once

#include <boost/asio/io_context.hpp>
#include <memory>
#include <vector>

#include "store/etcd_store.h"
#include "store/http_client.h"

namespace zinnia::kv {

inline constexpr Duration kQuorumTimeout = 1s;

// The state of the store at one linearizable read.
struct StoreVersion {
  uint64_t cluster_id = 0;
  Generation generation = 0;
  Revision revision = 0;
};

// Requests to an etcd cluster. No callback runs after destruction.
class EtcdClient {
 public:
  EtcdClient(boost::asio::io_context& io_context, const EtcdStoreOptions& options);

  boost::asio::io_context& get_io_context() { return io_context_; }
  bool is_external() const { return is_external_; }
  // The endpoint of the next request or stream. It changes when a request fails.
  size_t get_endpoint_index() const { return endpoint_index_; }

  // Sends the request at most once: only after a connect error does it try the next endpoint.
  void post_request(std::string_view path, Json body, Duration timeout, JsonCallback callback);
  std::unique_ptr<Subscription> open_stream(std::string_view path, const Json& body,
                                            JsonCallback callback);

  // Fails without a quorum, and while the generation key is missing.
  void read_version(Callback<absl::StatusOr<StoreVersion>> callback);

  // Reads `prefix` at `version`, in pages whose entry count adapts to the size of the values.
  void read_pages(const std::string& prefix, const StoreVersion& version,
                  Callback<absl::StatusOr<Snapshot>> callback);
  // As read_pages(), but applies unwrap_value() to each entry.
  void read_verified_pages(const std::string& prefix, const StoreVersion& version,
                           Callback<absl::StatusOr<Snapshot>> callback);
  // Verifies and removes the checksum of a stored `value`. A mismatch selects the next endpoint.
  absl::Status unwrap_value(const std::string& key, std::string& value);

 private:
  struct Request;
  struct PagedRead;

  void send_request(const std::shared_ptr<Request>& request);
  void report_corruption(const absl::Status& status);
  void read_next_page(const std::shared_ptr<PagedRead>& read);

  boost::asio::io_context& io_context_;
  bool is_external_;
  std::function<void(const absl::Status&)> on_corruption_;
  std::vector<HttpClient> endpoints_;
  size_t endpoint_index_ = 0;
};

}  // namespace zinnia::kv

#include "store/etcd_client.h"

#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include <algorithm>

#include "store/etcd_json.h"
#include "store/record_checksum.h"

namespace zinnia::kv {
namespace {

// etcd limits a page only by its entry count, so the previous page's values predict its size.
constexpr size_t kPageBytes = size_t{16} << 20;
// Large values may follow small ones, so a read takes as many pages as its duration allows.
constexpr size_t kMaxSmallPageCount = 512;
constexpr size_t kInitialPageEntryCount = 4;
// etcd counts all remaining keys for each page. A database of up to this size bounds a page by
// itself, and is read in fewer of them.
constexpr uint64_t kSmallDatabaseBytes = uint64_t{128} << 20;
constexpr size_t kSmallDatabasePageEntryCount = 256;
constexpr Duration kPageTimeout = 10s;

absl::StatusOr<StoreVersion> decode_version(const Json& response) {
  const std::vector<Entry> entries = decode_entries(response);
  if (find_entry(entries, kGenerationKey) == nullptr) {
    return absl::UnavailableError("the store is being created and has too few voters");
  }
  if (absl::Status status = verify_checksums(entries); !status.ok()) {
    return status;
  }
  StoreVersion version{get_cluster_id(response), 0, get_header_revision(response)};
  const std::string& value = entries.front().value;
  if (!absl::SimpleAtoi(value, &version.generation) || version.generation > UINT32_MAX ||
      value != std::to_string(version.generation)) {
    return absl::DataLossError(fmt::format(
        "key {} has value '{}', expected a decimal integer below 2^32", kGenerationKey, value));
  }
  return version;
}

}  // namespace

struct EtcdClient::Request {
  std::string path;
  Json body;
  Duration timeout;
  JsonCallback callback;
  size_t attempt_count = 0;
};

struct EtcdClient::PagedRead {
  Json request;
  uint64_t cluster_id = 0;
  Snapshot snapshot;
  Callback<absl::StatusOr<Snapshot>> callback;
  size_t page_entry_count = kInitialPageEntryCount;
  size_t page_count = 0;
  bool is_database_small = false;
};

EtcdClient::EtcdClient(boost::asio::io_context& io_context, const EtcdStoreOptions& options)
    : io_context_(io_context),
      is_external_(options.is_external),
      on_corruption_(options.on_corruption) {
  for (const HostPort& address : options.endpoints) {
    endpoints_.emplace_back(io_context, address, options.tls);
  }
}

void EtcdClient::post_request(std::string_view path, Json body, Duration timeout,
                              JsonCallback callback) {
  send_request(std::make_shared<Request>(
      Request{std::string(path), std::move(body), timeout, std::move(callback)}));
}

void EtcdClient::send_request(const std::shared_ptr<Request>& request) {
  auto handle_response = [this, request, index = endpoint_index_](absl::StatusOr<Json> response) {
    if (absl::IsUnavailable(response.status()) && index == endpoint_index_) {
      endpoint_index_ = (index + 1) % endpoints_.size();
    }
    if (is_connect_error(response.status()) && ++request->attempt_count < endpoints_.size()) {
      send_request(request);
    } else {
      request->callback(std::move(response));
    }
  };
  endpoints_.at(endpoint_index_)
      .post_request(request->path, request->body, request->timeout, std::move(handle_response));
}

std::unique_ptr<Subscription> EtcdClient::open_stream(std::string_view path, const Json& body,
                                                      JsonCallback callback) {
  return endpoints_.at(endpoint_index_).open_stream(path, body, std::move(callback));
}

void EtcdClient::read_version(Callback<absl::StatusOr<StoreVersion>> callback) {
  post_request(kRangePath, encode_generation_range(), kQuorumTimeout,
               [this, callback = std::move(callback)](const absl::StatusOr<Json>& response) {
                 if (!response.ok()) {
                   callback(response.status());
                 } else if (is_external_ &&
                            find_entry(decode_entries(*response), kGenerationKey) == nullptr) {
                   post_request(kTransactionPath, encode_generation_creation(0), kQuorumTimeout,
                                [this, callback](const absl::StatusOr<Json>& creation) {
                                  if (creation.ok()) {
                                    read_version(callback);
                                  } else {
                                    callback(creation.status());
                                  }
                                });
                 } else {
                   const absl::StatusOr<StoreVersion> version = decode_version(*response);
                   if (absl::IsDataLoss(version.status())) {
                     report_corruption(version.status());
                   }
                   callback(version);
                 }
               });
}

void EtcdClient::read_pages(const std::string& prefix, const StoreVersion& version,
                            Callback<absl::StatusOr<Snapshot>> callback) {
  Json request = encode_prefix_range(prefix);
  request["revision"] = version.revision;
  // The revision is fixed, so a page needs no round trip to a majority.
  request["serializable"] = true;
  read_next_page(std::make_shared<PagedRead>(PagedRead{std::move(request),
                                                       version.cluster_id,
                                                       {version.generation, version.revision, {}},
                                                       std::move(callback)}));
}

void EtcdClient::read_verified_pages(const std::string& prefix, const StoreVersion& version,
                                     Callback<absl::StatusOr<Snapshot>> callback) {
  auto handle_snapshot = [this, callback = std::move(callback)](absl::StatusOr<Snapshot> snapshot) {
    for (size_t index = 0; snapshot.ok() && index < snapshot->entries.size(); ++index) {
      Entry& entry = snapshot->entries[index];
      if (absl::Status status = unwrap_value(entry.key, entry.value); !status.ok()) {
        snapshot = std::move(status);
      }
    }
    callback(std::move(snapshot));
  };
  read_pages(prefix, version, std::move(handle_snapshot));
}

absl::Status EtcdClient::unwrap_value(const std::string& key, std::string& value) {
  absl::Status status = verify_checksum(key, value);
  if (status.ok()) {
    remove_checksum(value);
  } else {
    report_corruption(status);
  }
  return status;
}

void EtcdClient::report_corruption(const absl::Status& status) {
  endpoint_index_ = (endpoint_index_ + 1) % endpoints_.size();
  on_corruption_(status);
}

void EtcdClient::read_next_page(const std::shared_ptr<PagedRead>& read) {
  auto handle_page = [this, read](const absl::StatusOr<Json>& page) {
    // The page may have been too large for its timeout.
    if (absl::IsUnavailable(page.status()) && read->page_entry_count > 1) {
      read->page_entry_count = 1;
      read_next_page(read);
      return;
    }
    // A member that lags catches up before it answers a linearizable request.
    if (!page.ok() && get_flag(read->request, "serializable")) {
      read->request["serializable"] = false;
      read_next_page(read);
      return;
    }
    read->request["serializable"] = true;
    if (!page.ok()) {
      read->callback(page.status());
      return;
    }
    if (get_cluster_id(*page) != read->cluster_id) {
      read->callback(absl::UnavailableError("the store was rebuilt during the read"));
      return;
    }
    std::vector<Entry>& entries = read->snapshot.entries;
    const size_t total_count = entries.size() + get_unsigned(*page, "count");
    size_t max_value_size = 1;
    for (const Json& key_value : get_field(*page, "kvs")) {
      entries.push_back(decode_entry(key_value));
      max_value_size = std::max(max_value_size, entries.back().value.size());
    }
    read->page_entry_count =
        std::min({2 * read->page_entry_count, std::max<size_t>(kPageBytes / max_value_size, 1),
                  std::max(total_count / kMaxSmallPageCount, read->is_database_small
                                                                 ? kSmallDatabasePageEntryCount
                                                                 : kInitialPageEntryCount)});
    if (get_flag(*page, "more") && !entries.empty()) {
      if (++read->page_count == 1) {
        post_request(
            kStatusPath, Json::object(), kPageTimeout, [read](const absl::StatusOr<Json>& status) {
              read->is_database_small =
                  status.ok() && get_unsigned(*status, "dbSizeInUse") <= kSmallDatabaseBytes;
            });
      }
      read->request["key"] = encode_bytes(entries.back().key + '\0');
      read_next_page(read);
      return;
    }
    read->callback(std::move(read->snapshot));
  };
  read->request["limit"] = read->page_entry_count;
  post_request(kRangePath, read->request, kPageTimeout, std::move(handle_page));
}

}  // namespace zinnia::kv

#pragma once

#include <cstdint>
#include <nlohmann/json.hpp>
#include <string>
#include <string_view>
#include <vector>

#include "store/store.h"

// The JSON mapping of etcd's v3 API: bytes are base64, 64-bit integers are strings, and fields
// with default values are omitted. The getters return the default for a missing or mistyped field.
namespace zinnia::kv {

using Json = nlohmann::json;

// The keys that the store itself uses.
inline constexpr std::string_view kReservedPrefix = "zinnia-store/";
inline constexpr std::string_view kGenerationKey = "zinnia-store/generation";
// Has the value of kGenerationKey, unless that was written later. It takes the role of a checksum.
inline constexpr std::string_view kGenerationCopyKey = "zinnia-store/generation-copy";
inline constexpr std::string_view kReplicaPrefix = "zinnia-store/replicas/";

inline constexpr std::string_view kRangePath = "/v3/kv/range";
inline constexpr std::string_view kTransactionPath = "/v3/kv/txn";
inline constexpr std::string_view kStatusPath = "/v3/maintenance/status";
inline constexpr std::string_view kMemberListPath = "/v3/cluster/member/list";

const Json& get_field(const Json& object, const char* name);
std::string get_string(const Json& object, const char* name);
std::string get_bytes(const Json& object, const char* name);
uint64_t get_unsigned(const Json& object, const char* name);
int64_t get_integer(const Json& object, const char* name);
bool get_flag(const Json& object, const char* name);
Revision get_header_revision(const Json& response);
uint64_t get_cluster_id(const Json& response);
uint64_t get_member_id(const Json& response);

std::string encode_bytes(std::string_view bytes);
Entry decode_entry(const Json& key_value);
std::vector<Entry> decode_entries(const Json& range_response);
// Null if `entries` lacks `key`.
const Entry* find_entry(const std::vector<Entry>& entries, std::string_view key);
void remove_reserved_entries(std::vector<Entry>& entries);

// The `key` and `range_end` fields that select `prefix`.
Json encode_prefix_range(std::string prefix);
// One comparison, and one operation, of a transaction.
Json encode_condition(const Condition& condition);
Json encode_write(const Write& write);
// A transaction that writes the generation key unless it exists.
Json encode_generation_creation(Generation generation);
// A range request for kGenerationKey and kGenerationCopyKey.
Json encode_generation_range();
// A transaction that copies the value of `generation` to kGenerationCopyKey, unless it has changed.
Json encode_generation_copy(const Entry& generation);
Json encode_generation_comparison(const std::string& value);

struct EtcdMember {
  uint64_t id = 0;
  std::string name;  // empty until the member has started
  std::string peer_url;
  bool is_learner = false;
};

std::vector<EtcdMember> decode_members(const Json& response);
// The distinct alarm names in a response from kStatusPath.
std::vector<std::string> decode_alarms(const Json& status);

}  // namespace zinnia::kv

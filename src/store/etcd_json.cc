#include "store/etcd_json.h"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>

namespace zinnia::kv {

const Json& get_field(const Json& object, const char* name) {
  static const Json kNull;
  const auto field = object.find(name);
  return field == object.end() ? kNull : *field;
}

std::string get_string(const Json& object, const char* name) {
  const Json& field = get_field(object, name);
  return field.is_string() ? field.get<std::string>() : "";
}

std::string get_bytes(const Json& object, const char* name) {
  std::string bytes;
  absl::Base64Unescape(get_string(object, name), &bytes);
  return bytes;
}

uint64_t get_unsigned(const Json& object, const char* name) {
  const Json& field = get_field(object, name);
  if (field.is_number_integer()) {
    return field.get<uint64_t>();
  }
  uint64_t value = 0;
  return absl::SimpleAtoi(get_string(object, name), &value) ? value : 0;
}

int64_t get_integer(const Json& object, const char* name) {
  return static_cast<int64_t>(get_unsigned(object, name));
}

bool get_flag(const Json& object, const char* name) { return get_field(object, name) == true; }

Revision get_header_revision(const Json& response) {
  return get_integer(get_field(response, "header"), "revision");
}

uint64_t get_cluster_id(const Json& response) {
  return get_unsigned(get_field(response, "header"), "cluster_id");
}

uint64_t get_member_id(const Json& response) {
  return get_unsigned(get_field(response, "header"), "member_id");
}

std::string encode_bytes(std::string_view bytes) {
  return absl::Base64Escape({bytes.data(), bytes.size()});
}

Entry decode_entry(const Json& key_value) {
  return {get_bytes(key_value, "key"), get_bytes(key_value, "value"),
          get_integer(key_value, "mod_revision")};
}

std::vector<Entry> decode_entries(const Json& range_response) {
  std::vector<Entry> entries;
  for (const Json& key_value : get_field(range_response, "kvs")) {
    entries.push_back(decode_entry(key_value));
  }
  return entries;
}

const Entry* find_entry(const std::vector<Entry>& entries, std::string_view key) {
  const auto entry = std::ranges::find(entries, key, &Entry::key);
  return entry != entries.end() ? &*entry : nullptr;
}

void remove_reserved_entries(std::vector<Entry>& entries) {
  std::erase_if(entries, [](const Entry& entry) { return entry.key.starts_with(kReservedPrefix); });
}

Json encode_prefix_range(std::string prefix) {
  // To etcd, a single zero byte is both the lowest key and the end of the key space.
  const std::string unbounded(1, '\0');
  Json range = {{"key", encode_bytes(prefix.empty() ? unbounded : prefix)}};
  while (prefix.ends_with('\xff')) {
    prefix.pop_back();
  }
  if (!prefix.empty()) {
    prefix.back() = static_cast<char>(static_cast<uint8_t>(prefix.back()) + 1);
  }
  range["range_end"] = encode_bytes(prefix.empty() ? unbounded : prefix);
  return range;
}

Json encode_condition(const Condition& condition) {
  return {{"key", encode_bytes(condition.key)},
          {"target", "MOD"},
          {"mod_revision", std::to_string(condition.revision)}};
}

Json encode_write(const Write& write) {
  Json operation;
  Json& request = operation[write.value ? "request_put" : "request_delete_range"];
  request["key"] = encode_bytes(write.key);
  if (write.value) {
    request["value"] = encode_bytes(*write.value);
  }
  return operation;
}

Json encode_generation_creation(Generation generation) {
  Json request;
  request["compare"].push_back(encode_condition({std::string(kGenerationKey), 0}));
  for (const std::string_view key : {kGenerationKey, kGenerationCopyKey}) {
    request["success"].push_back(encode_write({std::string(key), std::to_string(generation)}));
  }
  return request;
}

Json encode_generation_range() { return encode_prefix_range(std::string(kGenerationKey)); }

Json encode_generation_copy(const Entry& generation) {
  Json request;
  request["compare"].push_back(encode_generation_comparison(generation.value));
  request["success"].push_back(encode_write({std::string(kGenerationCopyKey), generation.value}));
  return request;
}

Json encode_generation_comparison(const std::string& value) {
  return {
      {"key", encode_bytes(kGenerationKey)}, {"target", "VALUE"}, {"value", encode_bytes(value)}};
}

std::vector<EtcdMember> decode_members(const Json& response) {
  std::vector<EtcdMember> members;
  for (const Json& member : get_field(response, "members")) {
    const Json& urls = get_field(member, "peerURLs");
    const bool has_url = urls.is_array() && !urls.empty() && urls[0].is_string();
    members.push_back({get_unsigned(member, "ID"), get_string(member, "name"),
                       has_url ? urls[0].get<std::string>() : "", get_flag(member, "isLearner")});
  }
  return members;
}

std::vector<std::string> decode_alarms(const Json& status) {
  const std::string errors = get_field(status, "errors").dump();
  std::vector<std::string> alarms = {"NOSPACE", "CORRUPT"};
  std::erase_if(alarms, [&](const auto& name) { return errors.find(name) == std::string::npos; });
  return alarms;
}

}  // namespace zinnia::kv

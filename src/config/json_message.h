// Protobuf's JSON mapping, with the field names of the .proto file.
#pragma once

#include <absl/status/status.h>
#include <google/protobuf/message.h>

#include <string>
#include <string_view>

namespace zinnia {

// kRequest is compact and omits default values, so that a server need not know unused fields.
enum class JsonLayout { kCompact, kIndented, kRequest };

// A server rejects unknown fields in requests, and the values that explicit_values.h forbids. A
// client ignores both in replies, so that it works with a server of another version.
enum class UnknownFields { kReject, kIgnore };

// Includes zero and empty values, except those that a request may not contain. The indented layout
// ends with a newline.
std::string format_json_message(const google::protobuf::Message& message,
                                JsonLayout layout = JsonLayout::kCompact);

// Fails if `text` nests lists and objects more deeply than any message does, or has more than
// `max_element_count` lists, objects and commas. It takes linear time, unlike a parser, and does
// not check the syntax.
absl::Status check_json_depth(std::string_view text, size_t max_element_count = SIZE_MAX);

absl::Status parse_json_message(std::string_view text, google::protobuf::Message& message,
                                UnknownFields unknown_fields = UnknownFields::kReject);

}  // namespace zinnia

// Reads YAML into any protobuf message through reflection.
//
// Keys are the field names of the .proto file. Enum values are written in lower case without their
// common prefix. Null is an empty message, list or string, subject to explicit_values.h. A single
// value is accepted for a repeated field. A document may have the key `version`, which must be
// kFileFormatVersion. Top-level keys that start with x- are ignored, so that they can hold anchors.
// Every error has the form "FILE:LINE: PATH: CAUSE".
#pragma once

#include <absl/status/statusor.h>
#include <google/protobuf/message.h>

#include <cstddef>
#include <functional>
#include <string>
#include <string_view>
#include <vector>

#include "config/source_map.h"

namespace zinnia {

inline constexpr int kFileFormatVersion = 1;
inline constexpr size_t kMaxYamlBytes = 32 << 20;
// Limits of one file after alias expansion.
inline constexpr size_t kMaxYamlNodeCount = 2'000'000;
inline constexpr size_t kMaxYamlExpandedBytes = 32 << 20;
inline constexpr int kMaxYamlDepth = 64;

// Reads a file of at most kMaxYamlBytes. The path "-" selects standard input.
absl::StatusOr<std::string> read_yaml_file(const std::string& path);

// Parses each non-empty document of `text` into the message that `add_message` returns, and returns
// one SourceMap per document. Text without a document is an error. `file_name` is used in errors.
absl::StatusOr<std::vector<SourceMap>> parse_yaml_documents(
    std::string_view text, const std::string& file_name,
    const std::function<google::protobuf::Message*()>& add_message);

// Parses text that has exactly one document into `message`, which is cleared first.
absl::StatusOr<SourceMap> parse_yaml_message(std::string_view text, const std::string& file_name,
                                             google::protobuf::Message& message);

// Applies parse_yaml_message to the file at `path`.
absl::StatusOr<SourceMap> load_yaml_message(const std::string& path,
                                            google::protobuf::Message& message);

// Returns the document that parse_yaml_message reads back as `message`. Omits unset fields.
std::string format_yaml_message(const google::protobuf::Message& message);

}  // namespace zinnia

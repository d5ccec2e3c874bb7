// Protobuf stores an omitted field without `optional` as zero or empty. Where that stands for a
// default, for "all" or for "no limit", an explicit zero or empty value would silently mean the
// same. The YAML and JSON readers therefore refuse it, and the JSON writer omits it.
#pragma once

#include <absl/status/status.h>
#include <google/protobuf/descriptor.h>

#include <map>
#include <string>
#include <string_view>

namespace zinnia {

// Maps such fields, by their names without the package, to the effect of omitting them.
const std::map<std::string_view, std::string_view>& get_omission_effects();

bool is_nonempty_field(const google::protobuf::FieldDescriptor& field);

// Whether `field` accepts null as its empty string, list or message.
bool is_nullable_field(const google::protobuf::FieldDescriptor& field);

// Each checks one kind of explicit value of `field`. The error names the cause and the remedy.
absl::Status check_null_value(const google::protobuf::FieldDescriptor& field);
absl::Status check_empty_list(const google::protobuf::FieldDescriptor& field);
absl::Status check_scalar_value(const google::protobuf::FieldDescriptor& field,
                                const std::string& text);

}  // namespace zinnia

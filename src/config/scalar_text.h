// The text of protobuf scalars in YAML files and tables.
#pragma once

#include <absl/status/status.h>
#include <google/protobuf/message.h>

#include <optional>
#include <string>

namespace zinnia {

// Returns the lower-case name without the enum's prefix: "allow" for Action.ACTION_ALLOW.
std::string get_enum_text(const google::protobuf::EnumValueDescriptor& value);

// Returns the number as text if `value` has no name.
template <typename Enum>
std::string format_enum(Enum value) {
  const auto* descriptor = google::protobuf::GetEnumDescriptor<Enum>()->FindValueByNumber(value);
  return descriptor == nullptr ? std::to_string(value) : get_enum_text(*descriptor);
}

// Parses a finite number such as 42, 1_000_000, 4.5e6 or 0x1f. Exact for all 64-bit integers.
std::optional<long double> parse_number(const std::string& text);

// Sets the non-message `field` of `message` from `text`, or appends to it if it is repeated.
absl::Status set_scalar_field(google::protobuf::Message& message,
                              const google::protobuf::FieldDescriptor& field,
                              const std::string& text);

}  // namespace zinnia

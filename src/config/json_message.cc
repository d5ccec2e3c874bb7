#include "config/json_message.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_cat.h>
#include <google/protobuf/util/json_util.h>

#include <stdexcept>

namespace zinnia {

std::string format_json_message(const google::protobuf::Message& message, JsonLayout layout) {
  google::protobuf::util::JsonPrintOptions options;
  options.preserve_proto_field_names = true;
  options.always_print_primitive_fields = true;
  options.add_whitespace = layout == JsonLayout::kIndented;
  std::string text;
  const auto status = google::protobuf::util::MessageToJsonString(message, &text, options);
  if (!status.ok()) {
    throw std::runtime_error(
        absl::StrCat("cannot format ", message.GetTypeName(), " as JSON: ", status.ToString()));
  }
  return text;
}

absl::Status parse_json_message(std::string_view text, google::protobuf::Message& message,
                                UnknownFields unknown_fields) {
  google::protobuf::util::JsonParseOptions options;
  options.ignore_unknown_fields = unknown_fields == UnknownFields::kIgnore;
  message.Clear();
  const auto status =
      google::protobuf::util::JsonStringToMessage({text.data(), text.size()}, &message, options);
  if (!status.ok()) {
    return absl::InvalidArgumentError(
        absl::StrCat("invalid JSON for ", message.GetDescriptor()->name(), ": ",
                     absl::StripAsciiWhitespace(status.message().ToString())));
  }
  return absl::OkStatus();
}

}  // namespace zinnia

#include "config/json_message.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_cat.h>
#include <google/protobuf/struct.pb.h>
#include <google/protobuf/util/json_util.h>

#include <nlohmann/json.hpp>
#include <set>
#include <stdexcept>

#include "config/explicit_values.h"

namespace zinnia {
namespace {

using google::protobuf::Descriptor;
using google::protobuf::FieldDescriptor;
using google::protobuf::Struct;
using google::protobuf::Value;
using nlohmann::ordered_json;

constexpr int kMaxJsonDepth = 32;
// Of lists, objects and commas. A parser's memory grows with it. The densest valid slice has three
// for each four encoded bytes, in firewall rules with only an action.
constexpr size_t kMaxJsonElementCount = size_t{1} << 21;

bool contains_nonempty_field(const Descriptor* type, std::set<const Descriptor*>& visited_types) {
  if (type == nullptr || !visited_types.insert(type).second) {
    return false;
  }
  for (int index = 0; index < type->field_count(); ++index) {
    const FieldDescriptor& field = *type->field(index);
    if (is_nonempty_field(field) || contains_nonempty_field(field.message_type(), visited_types)) {
      return true;
    }
  }
  return false;
}

// `value` is a message of `type`, or an array of them.
void erase_refused_values(ordered_json& value, const Descriptor& type) {
  for (auto entry = value.begin(); entry != value.end();) {
    if (value.is_array()) {
      erase_refused_values(*entry++, type);
      continue;
    }
    const FieldDescriptor& field = *type.FindFieldByName(entry.key());
    if (field.message_type() != nullptr && !field.is_map()) {
      erase_refused_values(*entry, *field.message_type());
    }
    const bool is_refused =
        is_nonempty_field(field) &&
        (entry->empty() ||
         !check_scalar_value(field, entry->is_string() ? entry->get<std::string>() : entry->dump())
              .ok());
    entry = is_refused ? value.erase(entry) : std::next(entry);
  }
}

absl::Status check_object(const Struct& object, const Descriptor& type, const std::string& prefix);

absl::Status check_value(const Value& value, const FieldDescriptor& field,
                         const std::string& path) {
  if (value.has_struct_value() && field.message_type() != nullptr && !field.is_map()) {
    return check_object(value.struct_value(), *field.message_type(), path + ".");
  }
  const auto& items = value.list_value().values();
  for (int index = 0; index < items.size(); ++index) {
    const std::string item_path = absl::StrCat(path, "[", index, "]");
    // Protobuf skips a null item and flattens a nested list, which can leave the list empty.
    if (items[index].has_null_value() || items[index].has_list_value()) {
      return absl::InvalidArgumentError(item_path + ": a list item cannot be null or a list");
    }
    if (absl::Status status = check_value(items[index], field, item_path); !status.ok()) {
      return status;
    }
  }
  absl::Status status;
  if (value.has_null_value()) {
    status = check_null_value(field);
    // Protobuf reads it as an absent message, and the YAML reader as an empty one.
    if (field.message_type() != nullptr && !field.is_repeated()) {
      status.Update(absl::InvalidArgumentError("null is not allowed; give {}, or omit the key"));
    }
  } else if (value.has_number_value() && field.enum_type() != nullptr &&
             field.enum_type()->FindValueByNumber(static_cast<int>(value.number_value())) ==
                 nullptr) {
    status = absl::InvalidArgumentError(
        absl::StrCat(value.number_value(), " is not a value of ", field.enum_type()->name()));
  } else if (value.has_list_value() && items.empty()) {
    status = check_empty_list(field);
  } else if (value.has_number_value()) {
    status = check_scalar_value(field, absl::StrCat(value.number_value()));
  } else if (value.has_string_value()) {
    status = check_scalar_value(field, value.string_value());
  }
  return status.ok() ? status
                     : absl::InvalidArgumentError(absl::StrCat(path, ": ", status.message()));
}

absl::Status check_object(const Struct& object, const Descriptor& type, const std::string& prefix) {
  absl::Status status;
  for (const auto& [key, value] : object.fields()) {
    const FieldDescriptor* field = type.FindFieldByName(key);
    if (field = field != nullptr ? field : type.FindFieldByCamelcaseName(key); field != nullptr) {
      status.Update(check_value(value, *field, prefix + key));
    }
  }
  return status;
}

}  // namespace

std::string format_json_message(const google::protobuf::Message& message, JsonLayout layout) {
  google::protobuf::util::JsonPrintOptions options;
  options.preserve_proto_field_names = true;
  options.always_print_primitive_fields = layout != JsonLayout::kRequest;
  options.add_whitespace = layout == JsonLayout::kIndented;
  std::string text;
  const auto status = google::protobuf::util::MessageToJsonString(message, &text, options);
  if (!status.ok()) {
    throw std::runtime_error(
        absl::StrCat("cannot format ", message.GetTypeName(), " as JSON: ", status.ToString()));
  }
  if (std::set<const Descriptor*> types; !contains_nonempty_field(message.GetDescriptor(), types)) {
    return text;
  }
  ordered_json object = ordered_json::parse(text);
  erase_refused_values(object, *message.GetDescriptor());
  // Escaping all non-ASCII text keeps DEL and C1 control characters from a terminal.
  text = object.dump(options.add_whitespace ? 1 : -1, ' ', /*ensure_ascii=*/true);
  return options.add_whitespace ? text + "\n" : text;
}

absl::Status check_json_depth(std::string_view text, size_t max_element_count) {
  int depth = 0;
  size_t element_count = 0;
  // The delimiter of the current string, or zero. Protobuf also accepts single quotes.
  char quote = 0;
  for (size_t offset = 0; offset < text.size(); ++offset) {
    const char character = text[offset];
    if (character == '\\') {
      ++offset;
    } else if (quote != 0) {
      quote = character == quote ? '\0' : quote;
    } else if (character == '"' || character == '\'') {
      quote = character;
    } else if (character == ']' || character == '}') {
      --depth;
    } else if (character == '[' || character == '{') {
      ++depth;
      ++element_count;
    } else if (character == ',') {
      ++element_count;
    }
    if (element_count > max_element_count) {
      return absl::InvalidArgumentError(
          absl::StrCat("JSON lists, objects and commas exceed the limit of ", max_element_count,
                       " at byte ", offset));
    }
    if (depth > kMaxJsonDepth) {
      return absl::InvalidArgumentError(absl::StrCat(
          "JSON lists and objects exceed the depth limit of ", kMaxJsonDepth, " at byte ", offset));
    }
  }
  return absl::OkStatus();
}

absl::Status parse_json_message(std::string_view text, google::protobuf::Message& message,
                                UnknownFields unknown_fields) {
  google::protobuf::util::JsonParseOptions options;
  options.ignore_unknown_fields = unknown_fields == UnknownFields::kIgnore;
  message.Clear();
  if (absl::Status status = check_json_depth(
          text, unknown_fields == UnknownFields::kReject ? kMaxJsonElementCount : SIZE_MAX);
      !status.ok()) {
    return status;
  }
  auto status =
      google::protobuf::util::JsonStringToMessage({text.data(), text.size()}, &message, options);
  // Unlike `message`, it shows which keys are present.
  Struct object;
  if (status.ok() && unknown_fields == UnknownFields::kReject) {
    status = google::protobuf::util::JsonStringToMessage({text.data(), text.size()}, &object);
  }
  if (!status.ok()) {
    return absl::InvalidArgumentError(
        absl::StrCat("invalid JSON for ", message.GetDescriptor()->name(), ": ",
                     absl::StripAsciiWhitespace(status.message().ToString())));
  }
  return check_object(object, *message.GetDescriptor(), "");
}

}  // namespace zinnia

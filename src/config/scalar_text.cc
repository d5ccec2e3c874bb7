#include "config/scalar_text.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_join.h>
#include <fmt/core.h>

#include <cmath>
#include <limits>
#include <vector>

namespace zinnia {
namespace {

using google::protobuf::FieldDescriptor;
using google::protobuf::Message;
using google::protobuf::Reflection;

template <typename Value>
using Setter = void (Reflection::*)(Message*, const FieldDescriptor*, Value) const;

template <typename Value>
absl::Status store_value(Message& message, const FieldDescriptor& field, Value value,
                         Setter<Value> set_value, Setter<Value> add_value) {
  (message.GetReflection()->*(field.is_repeated() ? add_value : set_value))(&message, &field,
                                                                            std::move(value));
  return absl::OkStatus();
}

absl::Status make_type_error(std::string_view expected, const std::string& text) {
  return absl::InvalidArgumentError(fmt::format("expected {}, got \"{}\"", expected, text));
}

template <typename Number>
absl::Status store_number(Message& message, const FieldDescriptor& field, const std::string& text,
                          Setter<Number> set_value, Setter<Number> add_value) {
  using Limits = std::numeric_limits<Number>;
  const std::optional<long double> number = parse_number(text);
  if (!number || (Limits::is_integer && *number != std::trunc(*number))) {
    return make_type_error(Limits::is_integer ? "an integer" : "a number", text);
  }
  // In some locales 250.000 means 250000.
  if (Limits::is_integer && text.ends_with(".000")) {
    return make_type_error("an integer without a point (group digits with _)", text);
  }
  if (*number < Limits::lowest() || *number > Limits::max()) {
    return absl::InvalidArgumentError(
        fmt::format("{} is out of range ({} to {})", text, Limits::lowest(), Limits::max()));
  }
  return store_value(message, field, static_cast<Number>(*number), set_value, add_value);
}

absl::Status store_bool(Message& message, const FieldDescriptor& field, const std::string& text) {
  bool value = absl::EqualsIgnoreCase(text, "on");
  if (!value && !absl::EqualsIgnoreCase(text, "off") && !absl::SimpleAtob(text, &value)) {
    return make_type_error("true or false", text);
  }
  return store_value(message, field, value, &Reflection::SetBool, &Reflection::AddBool);
}

absl::Status store_enum(Message& message, const FieldDescriptor& field, const std::string& text) {
  std::vector<std::string> choices;
  for (int index = 0; index < field.enum_type()->value_count(); ++index) {
    const auto& value = *field.enum_type()->value(index);
    const std::string choice = get_enum_text(value);
    // The full name is what the JSON mapping writes.
    if (absl::EqualsIgnoreCase(text, choice) || text == value.name()) {
      return store_value(message, field, value.number(), &Reflection::SetEnumValue,
                         &Reflection::AddEnumValue);
    }
    if (choice != "unspecified") {
      choices.push_back(choice);
    }
  }
  return make_type_error("one of " + absl::StrJoin(choices, ", "), text);
}

}  // namespace

std::string get_enum_text(const google::protobuf::EnumValueDescriptor& value) {
  // The prefix is the longest run of whole words that all names of the enum start with.
  std::string prefix = value.name();
  const auto remove_last_word = [&prefix] {
    prefix.pop_back();
    prefix.resize(prefix.rfind('_') + 1);
  };
  remove_last_word();
  for (int index = 0; index < value.type()->value_count(); ++index) {
    while (!value.type()->value(index)->name().starts_with(prefix)) {
      remove_last_word();
    }
  }
  return absl::AsciiStrToLower(value.name().substr(prefix.size()));
}

std::optional<long double> parse_number(const std::string& text) {
  std::string digits;
  for (size_t index = 0; index < text.size(); ++index) {
    const bool is_separator = text[index] == '_' && index > 0 &&
                              absl::ascii_isxdigit(text[index - 1]) &&
                              absl::ascii_isxdigit(text[index + 1]);
    if (!is_separator) {
      digits.push_back(text[index]);
    }
  }
  static_assert(std::numeric_limits<long double>::digits >= 64);
  char* end = nullptr;
  const long double number = std::strtold(digits.c_str(), &end);
  if (digits.empty() || end != digits.c_str() + digits.size() || !std::isfinite(number)) {
    return std::nullopt;
  }
  return number;
}

absl::Status set_scalar_field(Message& message, const FieldDescriptor& field,
                              const std::string& text) {
  switch (field.cpp_type()) {
    case FieldDescriptor::CPPTYPE_INT32:
      return store_number(message, field, text, &Reflection::SetInt32, &Reflection::AddInt32);
    case FieldDescriptor::CPPTYPE_INT64:
      return store_number(message, field, text, &Reflection::SetInt64, &Reflection::AddInt64);
    case FieldDescriptor::CPPTYPE_UINT32:
      return store_number(message, field, text, &Reflection::SetUInt32, &Reflection::AddUInt32);
    case FieldDescriptor::CPPTYPE_UINT64:
      return store_number(message, field, text, &Reflection::SetUInt64, &Reflection::AddUInt64);
    case FieldDescriptor::CPPTYPE_DOUBLE:
      return store_number(message, field, text, &Reflection::SetDouble, &Reflection::AddDouble);
    case FieldDescriptor::CPPTYPE_FLOAT:
      return store_number(message, field, text, &Reflection::SetFloat, &Reflection::AddFloat);
    case FieldDescriptor::CPPTYPE_BOOL:
      return store_bool(message, field, text);
    case FieldDescriptor::CPPTYPE_ENUM:
      return store_enum(message, field, text);
    case FieldDescriptor::CPPTYPE_STRING:
      if (!google::protobuf::internal::IsStructurallyValidUTF8(text)) {
        return absl::InvalidArgumentError("the text is not valid UTF-8; save the file as UTF-8");
      }
      return store_value(message, field, text, &Reflection::SetString, &Reflection::AddString);
    case FieldDescriptor::CPPTYPE_MESSAGE:
      break;
  }
  return make_type_error("a mapping", text);
}

}  // namespace zinnia

// Implements format_yaml_message of yaml_message.h.
#include <absl/strings/numbers.h>
#include <google/protobuf/text_format.h>
#include <yaml-cpp/emitter.h>

#include "base/escape.h"
#include "config/scalar_text.h"
#include "config/yaml_message.h"

namespace zinnia {
namespace {

using google::protobuf::FieldDescriptor;
using google::protobuf::Message;

void emit_message(const Message& message, YAML::Emitter& output);

// `index` is -1 for a singular field.
void emit_value(const Message& message, const FieldDescriptor* field, int index,
                YAML::Emitter& output) {
  const auto& reflection = *message.GetReflection();
  if (field->cpp_type() == FieldDescriptor::CPPTYPE_MESSAGE) {
    emit_message(index < 0 ? reflection.GetMessage(message, field)
                           : reflection.GetRepeatedMessage(message, field, index),
                 output);
  } else if (field->cpp_type() == FieldDescriptor::CPPTYPE_ENUM) {
    output << get_enum_text(index < 0 ? *reflection.GetEnum(message, field)
                                      : *reflection.GetRepeatedEnum(message, field, index));
  } else if (field->cpp_type() == FieldDescriptor::CPPTYPE_STRING) {
    const std::string text = index < 0 ? reflection.GetString(message, field)
                                       : reflection.GetRepeatedString(message, field, index);
    if (escape_control_characters(text) != text) {
      output << YAML::DoubleQuoted << YAML::EscapeNonAscii;
    }
    // Quoted so that a reader without the schema also sees a string.
    if (bool value = false; parse_number(text) || absl::SimpleAtob(text, &value)) {
      output << YAML::DoubleQuoted;
    }
    output << text;
  } else {
    std::string text;
    google::protobuf::TextFormat::PrintFieldValueToString(message, field, index, &text);
    output << text;
  }
}

void emit_field(const Message& message, const FieldDescriptor* field, YAML::Emitter& output) {
  if (!field->is_repeated()) {
    emit_value(message, field, -1, output);
    return;
  }
  const auto& reflection = *message.GetReflection();
  if (field->message_type() == nullptr) {
    output << YAML::Flow;
  }
  output << (field->is_map() ? YAML::BeginMap : YAML::BeginSeq);
  for (int index = 0; index < reflection.FieldSize(message, field); ++index) {
    if (field->is_map()) {
      const Message& pair = reflection.GetRepeatedMessage(message, field, index);
      emit_value(pair, field->message_type()->map_key(), -1, output);
      emit_value(pair, field->message_type()->map_value(), -1, output);
    } else {
      emit_value(message, field, index, output);
    }
  }
  output << (field->is_map() ? YAML::EndMap : YAML::EndSeq);
}

void emit_message(const Message& message, YAML::Emitter& output) {
  std::vector<const FieldDescriptor*> fields;
  message.GetReflection()->ListFields(message, &fields);
  if (fields.empty()) {
    output << YAML::Flow;
  }
  output << YAML::BeginMap;
  for (const FieldDescriptor* field : fields) {
    output << field->name();
    emit_field(message, field, output);
  }
  output << YAML::EndMap;
}

}  // namespace

std::string format_yaml_message(const Message& message) {
  YAML::Emitter output;
  emit_message(message, output);
  return std::string(output.c_str()) + "\n";
}

}  // namespace zinnia

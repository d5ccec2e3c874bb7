#include "config/json_schema.h"

#include "config/explicit_values.h"
#include "config/scalar_text.h"
#include "config/yaml_message.h"

namespace zinnia {
namespace {

using google::protobuf::Descriptor;
using google::protobuf::FieldDescriptor;
using nlohmann::json;

// YAML 1.2 reads 1_000 as a string, and YAML 1.1 reads 4.5e6 as one.
constexpr char kYamlNumberPattern[] = R"(^[-+]?(0x[0-9a-fA-F_]+|[0-9._]+([eE][-+]?[0-9]+)?)$)";

json describe_enum(const google::protobuf::EnumDescriptor& descriptor, SchemaDialect dialect) {
  json names = json::array();
  for (int index = 0; index < descriptor.value_count(); ++index) {
    const auto& value = *descriptor.value(index);
    names.push_back(dialect == SchemaDialect::kJson ? value.name() : get_enum_text(value));
  }
  return {{"enum", names}};
}

// Forbids any two members of a oneof together.
json describe_exclusions(const Descriptor& message) {
  json pairs = json::array();
  for (int index = 0; index < message.real_oneof_decl_count(); ++index) {
    const auto& oneof = *message.oneof_decl(index);
    for (int first = 0; first < oneof.field_count(); ++first) {
      for (int second = 0; second < first; ++second) {
        pairs.push_back(
            {{"type", "object"},
             {"required", json::array({oneof.field(first)->name(), oneof.field(second)->name()})}});
      }
    }
  }
  return pairs;
}

}  // namespace

json SchemaBuilder::add_message(const Descriptor& message) {
  const std::string name = message.full_name().substr(message.file()->package().size() + 1);
  if (!definitions_.contains(name)) {
    // The placeholder ends the recursion of a message that contains itself.
    definitions_[name] = nullptr;
    json schema = {{"type", "object"}, {"additionalProperties", false}};
    if (dialect_ == SchemaDialect::kYaml) {
      schema["type"] = json::array({"object", "null"});
    }
    for (int index = 0; index < message.field_count(); ++index) {
      schema["properties"][message.field(index)->name()] = describe_field(*message.field(index));
    }
    if (json exclusions = describe_exclusions(message); !exclusions.empty()) {
      schema["not"]["anyOf"] = std::move(exclusions);
    }
    definitions_[name] = std::move(schema);
  }
  return {{"$ref", reference_prefix_ + name}};
}

json SchemaBuilder::describe_field(const FieldDescriptor& field) {
  json schema;
  json alternatives = is_nullable_field(field) ? json::array({{{"type", "null"}}}) : json::array();
  if (field.is_map()) {
    schema = {{"type", "object"},
              {"additionalProperties", describe_value(*field.message_type()->map_value())}};
  } else if (field.is_repeated()) {
    schema = {{"type", "array"}, {"items", describe_value(field)}};
    alternatives.push_back(schema["items"]);
  } else {
    schema = describe_value(field);
  }
  if (is_nonempty_field(field)) {
    schema["not"]["enum"] = json::array({"", json::array()});
    if (field.cpp_type() != FieldDescriptor::CPPTYPE_STRING) {
      schema["not"]["enum"].push_back(0);
    }
  }
  if (dialect_ == SchemaDialect::kJson) {
    return schema;
  }
  alternatives.insert(alternatives.begin(), schema);
  return {{"anyOf", alternatives}};
}

json SchemaBuilder::describe_value(const FieldDescriptor& field) {
  const bool is_yaml = dialect_ == SchemaDialect::kYaml;
  const auto describe_number = [&](const char* type, bool is_unsigned, bool is_wide) {
    json schema = {{"type", type}};
    if (is_unsigned) {
      schema["minimum"] = 0;
    }
    if (is_yaml || is_wide) {
      schema["type"] = json::array({type, "string"});
      schema["pattern"] = is_yaml ? kYamlNumberPattern : "^-?[0-9]+$";
    }
    return schema;
  };
  switch (field.cpp_type()) {
    case FieldDescriptor::CPPTYPE_MESSAGE:
      return add_message(*field.message_type());
    case FieldDescriptor::CPPTYPE_ENUM:
      return describe_enum(*field.enum_type(), dialect_);
    case FieldDescriptor::CPPTYPE_BOOL:
      return {{"type", "boolean"}};
    case FieldDescriptor::CPPTYPE_STRING:
      return {{"type", is_yaml ? json::array({"string", "number", "boolean"}) : json("string")}};
    case FieldDescriptor::CPPTYPE_INT32:
      return describe_number("integer", false, false);
    case FieldDescriptor::CPPTYPE_UINT32:
      return describe_number("integer", true, false);
    case FieldDescriptor::CPPTYPE_INT64:
      return describe_number("integer", false, true);
    case FieldDescriptor::CPPTYPE_UINT64:
      return describe_number("integer", true, true);
    default:
      return describe_number("number", false, false);
  }
}

std::string format_file_schema(const Descriptor& message) {
  SchemaBuilder builder(SchemaDialect::kYaml, "#/$defs/");
  builder.add_message(message);
  json schema = builder.get_definitions()[message.name()];
  schema["$schema"] = "https://json-schema.org/draft/2020-12/schema";
  schema["title"] = message.name();
  schema["$defs"] = builder.get_definitions();
  schema["properties"]["version"] = {{"const", kFileFormatVersion}};
  schema["patternProperties"]["^x-"] = true;
  return schema.dump(2) + "\n";
}

}  // namespace zinnia

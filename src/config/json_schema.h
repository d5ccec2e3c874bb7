// JSON Schemas generated from protobuf descriptors, so that they cannot drift from the parsers.
#pragma once

#include <google/protobuf/descriptor.h>

#include <nlohmann/json.hpp>
#include <string>

namespace zinnia {

enum class SchemaDialect {
  // What format_json_message() writes and parse_json_message() reads.
  kJson,
  // What parse_yaml_message() reads.
  kYaml,
};

// Collects the schemas of messages and of everything that they contain.
class SchemaBuilder {
 public:
  // `reference_prefix` is the JSON pointer under which the caller puts get_definitions().
  SchemaBuilder(SchemaDialect dialect, std::string reference_prefix)
      : dialect_(dialect), reference_prefix_(std::move(reference_prefix)) {}

  // Returns a reference to the schema of `message`.
  nlohmann::json add_message(const google::protobuf::Descriptor& message);

  const nlohmann::json& get_definitions() const { return definitions_; }

 private:
  nlohmann::json describe_field(const google::protobuf::FieldDescriptor& field);
  nlohmann::json describe_value(const google::protobuf::FieldDescriptor& field);

  SchemaDialect dialect_;
  std::string reference_prefix_;
  nlohmann::json definitions_ = nlohmann::json::object();
};

// Returns the schema of a YAML file that holds `message`.
std::string format_file_schema(const google::protobuf::Descriptor& message);

}  // namespace zinnia

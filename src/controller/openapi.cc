#include "controller/openapi.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>

#include "config/json_schema.h"
#include "zinnia/api.pb.h"

namespace zinnia {
namespace {

using nlohmann::json;

json describe_content(SchemaBuilder& schemas, const google::protobuf::Descriptor* message) {
  return {{"application/json",
           {{"schema", message != nullptr ? schemas.add_message(*message) : json::object()}}}};
}

json describe_parameter(const std::string& name, bool is_in_path) {
  return {{"name", name},
          {"in", is_in_path ? "path" : "query"},
          {"required", is_in_path},
          {"schema", {{"type", "string"}}}};
}

json describe_operation(SchemaBuilder& schemas, const HttpRoute& route) {
  json operation = {{"summary", route.schema.summary}, {"parameters", json::array()}};
  if (route.path.find('*') != std::string::npos) {
    operation["parameters"].push_back(describe_parameter("name", true));
  }
  for (const std::string& name : route.query_parameters) {
    operation["parameters"].push_back(describe_parameter(name, false));
  }
  if (route.schema.request != nullptr) {
    operation["requestBody"] = {{"required", true},
                                {"content", describe_content(schemas, route.schema.request)}};
  }
  operation["responses"]["2XX"] = {{"description", "Success"},
                                   {"content", describe_content(schemas, route.schema.reply)}};
  operation["responses"]["default"] = {
      {"description", "Failure"},
      {"content", describe_content(schemas, proto::ApiError::descriptor())}};
  return operation;
}

}  // namespace

HttpRoute create_openapi_route(const std::vector<HttpRoute>& routes) {
  SchemaBuilder schemas(SchemaDialect::kJson, "#/components/schemas/");
  json document = {{"openapi", "3.1.0"}, {"info", {{"title", "Zinnia"}, {"version", "1"}}}};
  for (const HttpRoute& route : routes) {
    document["paths"][absl::StrReplaceAll(route.path, {{"*", "{name}"}})]
            [absl::AsciiStrToLower(route.method)] = describe_operation(schemas, route);
  }
  document["components"]["schemas"] = schemas.get_definitions();
  return {"GET", "/v1/openapi.json", {}, [body = document.dump(2)](const HttpRequest&) {
            return HttpReply{.body = body};
          }};
}

}  // namespace zinnia

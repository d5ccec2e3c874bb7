#include "cli/endpoints.h"

#include <absl/strings/str_cat.h>
#include <absl/strings/str_split.h>

#include <cstdlib>
#include <filesystem>

#include "api_client/api_client.h"
#include "config/yaml_message.h"
#include "zinnia/cli.pb.h"

namespace zinnia::cli {
namespace {

using Endpoints = std::vector<std::string>;

constexpr char kDefaultEndpoint[] = "127.0.0.1:7480";

std::string get_variable(const char* name) {
  const char* value = std::getenv(name);
  return value == nullptr ? "" : value;
}

absl::Status validate_endpoints(const Endpoints& endpoints, const std::string& origin) {
  absl::Status status =
      endpoints.empty() ? absl::InvalidArgumentError("the list is empty") : absl::OkStatus();
  for (const std::string& endpoint : endpoints) {
    status.Update(validate_endpoint(endpoint));
  }
  return status.ok() ? status
                     : absl::InvalidArgumentError(absl::StrCat(origin, ": ", status.message()));
}

absl::StatusOr<Endpoints> split_endpoints(const std::string& text, const std::string& origin) {
  Endpoints endpoints = absl::StrSplit(text, absl::ByAnyChar(", "), absl::SkipEmpty());
  if (absl::Status status = validate_endpoints(endpoints, origin); !status.ok()) {
    return status;
  }
  return endpoints;
}

absl::StatusOr<Endpoints> load_endpoints(const std::string& path) {
  proto::CliConfig config;
  const absl::StatusOr<SourceMap> source = load_yaml_message(path, config);
  if (!source.ok()) {
    return source.status();
  }
  Endpoints endpoints(config.endpoints().begin(), config.endpoints().end());
  if (const absl::Status status = validate_endpoints(endpoints, "endpoints"); !status.ok()) {
    return source->locate_error(status);
  }
  return endpoints;
}

}  // namespace

absl::StatusOr<Endpoints> resolve_endpoints(const std::optional<std::string>& option) {
  if (option) {
    return split_endpoints(*option, "--endpoints");
  }
  if (const std::string text = get_variable("ZINNIA_ENDPOINTS"); !text.empty()) {
    return split_endpoints(text, "ZINNIA_ENDPOINTS");
  }
  if (const std::string path = get_variable("ZINNIA_CONFIG"); !path.empty()) {
    return load_endpoints(path);
  }
  std::filesystem::path directory = get_variable("XDG_CONFIG_HOME");
  if (directory.empty()) {
    directory = get_variable("HOME") + "/.config";
  }
  for (const char* name : {"lab.yaml", "config.yaml"}) {
    if (const auto path = directory / "zinnia" / name; std::filesystem::exists(path)) {
      return load_endpoints(path);
    }
  }
  return Endpoints{kDefaultEndpoint};
}

}  // namespace zinnia::cli

#include "cli/endpoints.h"

#include <absl/strings/str_cat.h>
#include <absl/strings/str_split.h>
#include <fmt/core.h>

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

std::filesystem::path get_config_directory() {
  const std::string directory = get_variable("XDG_CONFIG_HOME");
  return (directory.empty() ? get_variable("HOME") + "/.config" : directory) + "/zinnia";
}

// Returns an empty path if there is no file.
absl::StatusOr<std::filesystem::path> find_config_file(const std::string& config_option) {
  if (std::string path = config_option.empty() ? get_variable("ZINNIA_CONFIG") : config_option;
      !path.empty()) {
    return path;
  }
  std::filesystem::path lab_path = get_config_directory() / "lab.yaml";
  const std::filesystem::path config_path = get_config_directory() / "config.yaml";
  if (!exists(lab_path)) {
    return exists(config_path) ? config_path : "";
  }
  if (exists(config_path)) {
    return absl::InvalidArgumentError(fmt::format(
        "two clusters are configured; select one with `--config {}` or `--config {}`, or set "
        "ZINNIA_CONFIG, or stop the lab with `zinnia-lab down`",
        config_path.string(), lab_path.string()));
  }
  // The default endpoint and TLS directory describe a cluster without any file.
  if (const std::filesystem::path tls_path = get_config_directory() / "tls"; exists(tls_path)) {
    return absl::InvalidArgumentError(fmt::format(
        "two clusters are configured; select one with `--endpoints {} --tls-directory {}` or "
        "`--config {}`, or stop the lab with `zinnia-lab down`",
        kDefaultEndpoint, tls_path.string(), lab_path.string()));
  }
  return lab_path;
}

}  // namespace

absl::StatusOr<Endpoints> resolve_endpoints(const std::optional<std::string>& option,
                                            const std::string& config_option) {
  if (option) {
    return split_endpoints(*option, "--endpoints");
  }
  if (const std::string text = get_variable("ZINNIA_ENDPOINTS");
      !text.empty() && config_option.empty()) {
    return split_endpoints(text, "ZINNIA_ENDPOINTS");
  }
  const absl::StatusOr<std::filesystem::path> path = find_config_file(config_option);
  if (!path.ok()) {
    return path.status();
  }
  return path->empty() ? Endpoints{kDefaultEndpoint} : load_endpoints(*path);
}

absl::StatusOr<TlsIdentityPointer> resolve_tls_identity(const TlsFlags& flags,
                                                        const std::string& config_option) {
  if (flags.is_insecure) {
    return TlsIdentityPointer();
  }
  std::filesystem::path directory = flags.directory.empty() && config_option.empty()
                                        ? get_variable("ZINNIA_TLS_DIRECTORY")
                                        : flags.directory;
  const auto path = directory.empty() ? find_config_file(config_option) : std::filesystem::path();
  if (!path.ok()) {
    return path.status();
  }
  if (!path->empty()) {
    proto::CliConfig config;
    if (const auto source = load_yaml_message(*path, config); !source.ok()) {
      return source.status();
    }
    if (!config.tls_directory().empty()) {
      directory = path->parent_path() / config.tls_directory();
    }
  }
  auto identity =
      TlsIdentity::load_directory(directory.empty() ? get_config_directory() / "tls" : directory);
  if (!identity.ok()) {
    return absl::InvalidArgumentError(absl::StrCat(
        "no usable client certificate: ", identity.status().message(),
        ". Pass --tls-directory with a directory from `zinnia pki issue`, or start a local fabric "
        "with `zinnia-lab up`"));
  }
  return identity;
}

}  // namespace zinnia::cli

// `pki` and `rotate-key`.
#include <absl/strings/str_join.h>
#include <fmt/core.h>

#include <fstream>

#include "cli/commands.h"
#include "cli/polling.h"
#include "tls/authority.h"

namespace zinnia::cli {
namespace {

constexpr uint64_t kMaxDays = 36'500;

struct PkiOptions {
  std::string ca_directory;
  std::string directory;
  std::string role;
  std::string name;
  std::vector<std::string> hosts;
  std::string path;
  std::string password_path;
  uint64_t days = 365;
  uint64_t ca_days = 3650;
};

absl::Status print_on_success(const absl::Status& status, const std::string& text,
                              Console& console) {
  if (status.ok()) {
    console.print_note(text);
  }
  return status;
}

absl::Status run_init(const PkiOptions& options, ApiClient& /*client*/, Console& console) {
  const auto authority = CertificateAuthority::create_authority(
      options.ca_directory, {.days = static_cast<int>(options.ca_days)});
  return print_on_success(
      authority.status(),
      fmt::format("created a CA in {}; keep it off the fabric's machines", options.ca_directory),
      console);
}

absl::Status run_issue(const PkiOptions& options, ApiClient& /*client*/, Console& console) {
  const std::optional<Role> role = parse_role(options.role);
  if (!role) {
    return absl::InvalidArgumentError(
        fmt::format("ROLE must be controller, switch, operator, read-only or tenant, not \"{}\"",
                    options.role));
  }
  const auto authority = CertificateAuthority::load_authority(options.ca_directory);
  return print_on_success(
      authority.ok()
          ? authority->issue_certificate({*role, options.name}, options.hosts, options.directory,
                                         {.days = static_cast<int>(options.days)})
          : authority.status(),
      fmt::format("wrote the certificate of {} {} to {}, valid for {} days", options.role,
                  options.name, options.directory, options.days),
      console);
}

absl::Status run_renew(const PkiOptions& options, ApiClient& /*client*/, Console& console) {
  const auto authority = CertificateAuthority::load_authority(options.ca_directory);
  return print_on_success(
      authority.ok() ? authority->renew_certificate(options.directory,
                                                    {.days = static_cast<int>(options.days)})
                     : authority.status(),
      fmt::format("renewed {}/{} for {} days", options.directory, kCertificateFile, options.days),
      console);
}

absl::Status run_export(const PkiOptions& options, ApiClient& /*client*/, Console& console) {
  std::string password;
  std::getline(std::ifstream(options.password_path), password);
  if (password.ends_with('\r')) {
    password.pop_back();
  }
  if (password.empty()) {
    return absl::InvalidArgumentError(fmt::format(
        "--password-file: {} is unreadable or its first line is empty", options.password_path));
  }
  return print_on_success(export_pkcs12(options.directory, options.path, password),
                          "wrote " + options.path, console);
}

struct RotationOptions {
  std::string slice;
  Duration timeout = kDefaultWaitTimeout;
};

absl::Status run_rotation(const RotationOptions& options, ApiClient& client, Console& console) {
  absl::StatusOr<proto::KeyStatus> keys = client.rotate_key(options.slice);
  if (!keys.ok()) {
    return keys.status();
  }
  absl::Status status = poll_until(
      [&]() -> absl::StatusOr<bool> {
        keys = client.get_key_status(options.slice);
        if (!keys.ok()) {
          return keys.status();
        }
        return keys->accepted_key_ids_size() == 1 && keys->pending_switches().empty();
      },
      options.timeout, console);
  if (absl::IsDeadlineExceeded(status) && keys.ok()) {
    return absl::DeadlineExceededError(
        fmt::format("the rotation continues after --timeout; unconfirmed switches: [{}]",
                    absl::StrJoin(keys->pending_switches(), ", ")));
  }
  if (status.ok() && !console.print_if_structured(*keys)) {
    console.print_line(
        fmt::format("slice {} now uses only key {}", options.slice, keys->send_key_id()));
  }
  return status;
}

}  // namespace

void add_security_commands(CommandTable& commands) {
  const auto options = std::make_shared<PkiOptions>();
  CLI::App& group = commands.add_group("pki", "Create and renew certificates");
  const auto add_command = [&](const char* name, const char* description, auto* run) -> CLI::App& {
    return commands.add_command(name, description,
                                {bind_options(run, options), /*needs_endpoints=*/false}, &group);
  };
  CLI::App& init = add_command("init", "Create a fabric's certificate authority", run_init);
  init.add_option("ca_directory", options->ca_directory, "Directory to write")->required();
  add_integer_option(init, "--days", options->ca_days, 1, kMaxDays, "Lifetime (default: 3650)");

  CLI::App& issue = add_command("issue", "Create a private key and its certificate", run_issue);
  issue.add_option("role", options->role, "controller, switch, operator, read-only or tenant")
      ->required();
  issue.add_option("name", options->name, "The daemon's --name, the user, or the tenant's slice")
      ->check(make_name_validator())
      ->required();
  issue.add_option("--host", options->hosts, "An IP address or DNS name of the controller")
      ->allow_extra_args(false)
      ->delimiter(',');
  CLI::App& renew = add_command("renew", "Extend a certificate, keeping its key", run_renew);
  CLI::App& exporter = add_command("export", "Write a PKCS#12 file for a browser", run_export);
  for (CLI::App* command : {&issue, &renew, &exporter}) {
    command->add_option("directory", options->directory, "The TLS directory")->required();
  }
  for (CLI::App* command : {&issue, &renew}) {
    command->add_option("--ca", options->ca_directory, "Directory from `zinnia pki init`")
        ->required();
    add_integer_option(*command, "--days", options->days, 1, kMaxDays, "Lifetime (default: 365)");
  }
  exporter.add_option("file", options->path, "File to write")->required();
  exporter.add_option("--password-file", options->password_path, "File that holds the password")
      ->required();

  const auto rotation = std::make_shared<RotationOptions>();
  CLI::App& rotate =
      commands.add_command("rotate-key", "Replace a slice's tunnel key, without packet loss",
                           {bind_options(run_rotation, rotation)});
  rotate.add_option("slice", rotation->slice, "The slice")
      ->check(make_name_validator())
      ->required();
  add_duration_option(rotate, "--timeout", rotation->timeout, "Time to wait for the rotation");
}

}  // namespace zinnia::cli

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
  std::string previous_ca_directory;
  std::vector<std::string> ca_directories;
  std::string directory;
  std::vector<std::string> directories;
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

absl::StatusOr<Principal> parse_principal(const PkiOptions& options) {
  const std::optional<Role> role = parse_role(options.role);
  if (!role) {
    return absl::InvalidArgumentError(fmt::format(
        "ROLE must be controller, switch, operator, read-only, metrics or tenant, not \"{}\"",
        options.role));
  }
  return Principal{*role, options.name};
}

absl::Status run_issue(const PkiOptions& options, ApiClient& /*client*/, Console& console) {
  const absl::StatusOr<Principal> principal = parse_principal(options);
  if (!principal.ok()) {
    return principal.status();
  }
  const auto authority = CertificateAuthority::load_authority(options.ca_directory);
  return print_on_success(
      authority.ok() ? authority->issue_certificate(*principal, options.hosts, options.directory,
                                                    {.days = static_cast<int>(options.days)})
                     : authority.status(),
      fmt::format("wrote the certificate of {} {} to {}, valid for {} days", options.role,
                  options.name, options.directory, options.days),
      console);
}

absl::Status run_renew(const PkiOptions& options, ApiClient& /*client*/, Console& console) {
  const auto authority = CertificateAuthority::load_authority(options.ca_directory);
  const auto previous = CertificateAuthority::load_authority(
      options.previous_ca_directory.empty() ? options.ca_directory : options.previous_ca_directory);
  if (!authority.ok() || !previous.ok()) {
    return authority.ok() ? previous.status() : authority.status();
  }
  absl::Status status;
  for (const std::string& directory : options.directories) {
    status.Update(print_on_success(
        authority->renew_certificate(directory, *previous,
                                     {.days = static_cast<int>(options.days)}),
        fmt::format("renewed {}/{} for {} days", directory, kCertificateFile, options.days),
        console));
  }
  return status;
}

absl::Status run_trust(const PkiOptions& options, ApiClient& /*client*/, Console& console) {
  std::vector<CertificateAuthority> authorities;
  for (const std::string& ca_directory : options.ca_directories) {
    auto authority = CertificateAuthority::load_authority(ca_directory);
    if (!authority.ok()) {
      return authority.status();
    }
    authorities.push_back(*std::move(authority));
  }
  absl::Status status = CertificateAuthority::extend_revocations(authorities);
  for (const std::string& directory : options.directories) {
    status.Update(print_on_success(CertificateAuthority::write_trust(authorities, directory),
                                   "wrote the authorities and revocations to " + directory,
                                   console));
  }
  return status;
}

absl::Status run_revoke(const PkiOptions& options, ApiClient& /*client*/, Console& console) {
  const absl::StatusOr<Principal> principal = parse_principal(options);
  const auto authority = CertificateAuthority::load_authority(options.ca_directory);
  absl::Status status = principal.ok() ? authority.status() : principal.status();
  if (status.ok() && !options.path.empty()) {
    status = authority->import_certificate(*principal, options.path);
  }
  return print_on_success(
      status.ok() ? authority->revoke_certificates(*principal) : status,
      fmt::format("revoked the certificates of {} {}; they are accepted until you run `zinnia pki "
                  "trust` on {} TLS directory",
                  options.role, options.name,
                  options.role == "controller" ? "every" : "each controller's"),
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
  const absl::StatusOr<proto::KeyStatus> former_keys = client.get_key_status(options.slice);
  if (!former_keys.ok()) {
    return former_keys.status();
  }
  absl::StatusOr<proto::KeyStatus> keys = client.rotate_key(options.slice);
  if (!keys.ok()) {
    return keys.status();
  }
  absl::Status status = poll_controllers_until(
      [&]() -> absl::StatusOr<bool> {
        keys = client.get_key_status(options.slice);
        if (!keys.ok()) {
          return keys.status();
        }
        if (keys->accepted_key_ids_size() != 1 || !keys->pending_switches().empty()) {
          return false;
        }
        if (std::ranges::all_of(former_keys->accepted_key_ids(),
                                [&](uint32_t id) { return id < keys->send_key_id(); })) {
          return true;
        }
        // A restore has lost the request.
        keys = client.rotate_key(options.slice);
        return keys.ok() ? absl::StatusOr<bool>(false) : keys.status();
      },
      options.timeout, client, console);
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

void add_pki_commands(CommandTable& commands) {
  const auto options = std::make_shared<PkiOptions>();
  CLI::App& group = commands.add_group("pki", "Create, renew and revoke certificates");
  const auto add_command = [&](const char* name, const char* description, auto* run) -> CLI::App& {
    return commands.add_command(name, description,
                                {bind_options(run, options), /*needs_endpoints=*/false}, &group);
  };
  CLI::App& init = add_command("init", "Create a fabric's certificate authority", run_init);
  init.add_option("ca_directory", options->ca_directory, "Directory to write")->required();
  add_integer_option(init, "--days", options->ca_days, 1, kMaxDays, "Lifetime (default: 3650)");

  CLI::App& issue = add_command("issue", "Create a private key and its certificate", run_issue);
  CLI::App& revoke =
      add_command("revoke", "Revoke all certificates issued so far to a name", run_revoke);
  for (CLI::App* command : {&issue, &revoke}) {
    command
        ->add_option("role", options->role,
                     "controller, switch, operator, read-only, metrics or tenant")
        ->required();
    command
        ->add_option("name", options->name, "The daemon's --name, the user, or the tenant's slice")
        ->check(make_name_validator())
        ->required();
  }
  revoke.add_option("--certificate", options->path, "A tls.crt of which the CA has no record");
  issue.add_option("--host", options->hosts, "An IP address or DNS name of the controller")
      ->allow_extra_args(false)
      ->delimiter(',');
  CLI::App& renew = add_command("renew", "Extend a certificate, keeping its key", run_renew);
  CLI::App& exporter = add_command("export", "Write a PKCS#12 file for a browser", run_export);
  for (CLI::App* command : {&issue, &exporter}) {
    command->add_option("directory", options->directory, "The TLS directory")->required();
  }
  CLI::App& trust =
      add_command("trust", "Set the CAs and revocations of TLS directories", run_trust);
  trust.add_option("--ca", options->ca_directories, "A CA to trust; repeat it for a rotation")
      ->allow_extra_args(false)
      ->required();
  for (CLI::App* command : {&renew, &trust}) {
    command->add_option("directory", options->directories, "The TLS directories")->required();
  }
  for (CLI::App* command : {&issue, &renew, &revoke}) {
    command->add_option("--ca", options->ca_directory, "Directory from `zinnia pki init`")
        ->required();
  }
  renew.add_option("--previous-ca", options->previous_ca_directory,
                   "The CA that issued the certificate, if it is not --ca");
  for (CLI::App* command : {&issue, &renew}) {
    add_integer_option(*command, "--days", options->days, 1, kMaxDays, "Lifetime (default: 365)");
  }
  exporter.add_option("file", options->path, "File to write")->required();
  exporter.add_option("--password-file", options->password_path, "File that holds the password")
      ->required();
}

}  // namespace

void add_security_commands(CommandTable& commands) {
  add_pki_commands(commands);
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

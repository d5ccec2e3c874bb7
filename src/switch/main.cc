#include <absl/strings/ascii.h>
#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>

#include "base/arguments.h"
#include "spec/slice_validation.h"
#include "switch/restart_request.h"
#include "switch/switch_daemon.h"
#include "transport/cpu_features.h"
#include "transport/daemon.h"
#include "tunnel/wire.h"

namespace zinnia {
namespace {

constexpr int kUsageExitCode = 2;

// Adds an option whose value `parse` converts to a StatusOr.
template <typename Value, typename Parser>
CLI::Option* add_parsed_option(CLI::App& app, const std::string& name, Value& value, Parser parse,
                               const std::string& description) {
  return app.add_option_function<std::string>(
      name,
      [name, &value, parse](const std::string& text) {
        auto result = parse(text);
        if (!result.ok()) {
          throw CLI::ValidationError(name, std::string(result.status().message()));
        }
        value = *std::move(result);
      },
      description);
}

// CLI11 reads an integer with a leading zero as octal.
std::string remove_leading_zeros(std::string text) {
  while (text.size() > 1 && text[0] == '0' && absl::ascii_isdigit(text[1])) {
    text.erase(0, 1);
  }
  return text;
}

template <typename Value>
void add_integer_option(CLI::App& app, const std::string& name, Value& value, int64_t minimum,
                        int64_t maximum, const std::string& description) {
  app.add_option(name, value, description)
      ->capture_default_str()
      ->transform(remove_leading_zeros)
      ->check(CLI::Range(minimum, maximum));
}

void define_options(CLI::App& app, SwitchOptions& options) {
  constexpr int64_t kMaxCapacity = 1'000'000'000'000'000;
  app.set_version_flag("--version", "zinnia-switch " ZINNIA_VERSION);
  app.add_option("--name", options.name, "Name of this switch, unique in the fabric")->required();
  app.add_option("--site", options.site, "Site that the switch is in")->required();
  app.add_option("--machine", options.machine,
                 "Failure domain; switches on one machine never hold copies of the same vswitch")
      ->required();
  app.add_option("--rack", options.rack,
                 "Machines of the site that can fail together; replicas prefer distinct racks")
      ->check([](const std::string& name) { return std::string(validate_name(name).message()); });
  add_parsed_option(app, "--listen", options.listen_address, parse_address,
                    "UDP address of the tunnel socket")
      ->type_name("A.B.C.D:PORT")
      ->required();
  add_parsed_option(app, "--advertise", options.advertised_address, parse_address,
                    "Address that other switches send to (default: --listen)")
      ->type_name("A.B.C.D:PORT");
  add_parsed_option(app, "--controllers", options.controllers, parse_host_port_list,
                    "The --switch-listen address of every controller")
      ->type_name("HOST:PORT,...")
      ->required();
  add_tls_flags(app, options.tls);
  app.add_flag("--gateway", options.is_gateway,
               "Terminate attachments instead of hosting vswitches");
  app.add_option("--data-directory", options.data_directory,
                 "Where a gateway records its addresses, as evidence against an outdated store; "
                 "created if missing")
      ->type_name("PATH")
      // A rollback in place passes the command line to release 0.3.1, which refuses the option.
      ->envname("ZINNIA_GATEWAY_DATA_DIRECTORY");
  add_integer_option(app, "--mtu", options.mtu, kMinPathMtu, 65000,
                     "Largest IP packet that path MTU discovery tries");
  constexpr int kMaxDscp = 63;
  add_integer_option(app, "--tunnel-dscp", options.tunnel_dscp, 0, kMaxDscp,
                     "DSCP of all datagrams to other switches");
  app.add_option("--vxlan-dscp", options.vxlan_dscp,
                 "DSCP of a gateway's VXLAN packets (default: that of the tenant's packet)")
      ->transform(remove_leading_zeros)
      ->check(CLI::Range(0, kMaxDscp));
  add_integer_option(app, "--failure-timeout-ms", options.failure_timeout_ms, 1, 3'600'000,
                     "Least silence after which a peer is unreachable; measured stalls raise it");
  add_integer_option(app, "--stop-timeout-s", options.stop_timeout_s, 0, 86'400,
                     "Longest wait for the drain after SIGTERM; 0 omits the drain");
  add_integer_option(app, "--poll-us", options.poll_us, 0, 1'000'000,
                     "Longest spin before sleeping while traffic is dense; 0 always sleeps");
  add_integer_option(app, "--batch-interval-us", options.batch_interval_us, 0, 500,
                     "Wait between batches under load, up to seven times as long for a gateway's "
                     "input; 0 disables it");
  app.add_option("--packet-cpu", options.packet_cpu,
                 "Run the packet thread on this CPU, and the other threads on the remaining ones")
      ->transform(remove_leading_zeros);
  app.add_option("--send-cpu", options.send_cpu,
                 "Encrypt and send datagrams on another thread, which runs alone on this CPU")
      ->transform(remove_leading_zeros);
  add_integer_option(app, "--capacity-flows", options.capacity_flows, 1, kMaxCapacity,
                     "Table entries that the controller may place here, backups included");
  add_integer_option(app, "--capacity-packets-per-s", options.capacity_packets_per_s, 1,
                     kMaxCapacity, "Packet rate that the controller may place here");
  add_integer_option(app, "--capacity-memory-bytes", options.capacity_memory_bytes, 1, kMaxCapacity,
                     "Memory that the controller may fill here");
  app.callback([&options] {
    const Address advertised =
        options.advertised_address.value != 0 ? options.advertised_address : options.listen_address;
    if (advertised.get_ip() == 0) {
      throw CLI::ValidationError(
          "--advertise", "other switches cannot send to 0.0.0.0; give an address of this machine");
    }
    if (options.advertised_address.value != 0 && advertised.get_port() == 0) {
      throw CLI::ValidationError("--advertise", "other switches cannot send to port 0");
    }
    if (options.name.empty() || options.site.empty() || options.machine.empty()) {
      throw CLI::ValidationError("--name, --site and --machine must not be empty");
    }
  });
}

// Like --help, the option acts at once and ends the parsing.
void define_restart_option(CLI::App& app) {
  const auto restart_gateway = [](pid_t process_id) {
    const absl::Status status = request_restart(process_id);
    if (!status.ok()) {
      fmt::print(stderr, "zinnia-switch: {}\n", std::string(status.message()));
    }
    throw CLI::RuntimeError(status.ok() ? 0 : 1);
  };
  app.add_option_function<pid_t>(
         "--restart", restart_gateway,
         "Only restart this running gateway in place, and wait for the outcome")
      ->type_name("PID")
      ->transform(remove_leading_zeros)
      ->trigger_on_parse();
}

int run_program(int argument_count, char** arguments) {
  CLI::App app("Runs one switch of a Zinnia fabric.", "zinnia-switch");
  SwitchOptions options;
  options.arguments.assign(arguments, arguments + argument_count);
  define_options(app, options);
  define_restart_option(app);
  std::string log_format = "text";
  app.add_option("--log-format", log_format, "Format of the log on standard error")
      ->check(CLI::IsMember({"text", "json"}))
      ->capture_default_str();
  try {
    if (const absl::Status status =
            check_arguments(app.get_name(), {arguments + 1, arguments + argument_count});
        !status.ok()) {
      throw CLI::ValidationError(std::string(status.message()));
    }
    app.parse(argument_count, arguments);
  } catch (const CLI::RuntimeError& outcome) {
    return outcome.get_exit_code();
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : kUsageExitCode;
  }
  initialize_daemon(options.name, log_format);
  absl::Status status = check_cpu_features();
  if (status.ok()) {
    status = run_switch(options);
  }
  if (!status.ok()) {
    spdlog::error("{}", std::string(status.message()));
  }
  return status.ok() ? 0 : 1;
}

}  // namespace
}  // namespace zinnia

int main(int argument_count, char** arguments) {
  try {
    return zinnia::run_program(argument_count, arguments);
  } catch (const std::exception& error) {
    std::fprintf(stderr, "zinnia-switch: %s\n", error.what());
    return 1;
  }
}

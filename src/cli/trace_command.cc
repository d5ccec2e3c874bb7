// `trace`.
#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_join.h>
#include <fmt/core.h>

#include "cli/commands.h"
#include "cli/format.h"
#include "packet/ip_address.h"
#include "packet/reply.h"
#include "spec/link_end.h"

namespace zinnia::cli {
namespace {

struct TraceOptions {
  std::string slice;
  std::string attachment;
  std::string protocol;
  std::string source;
  std::string destination;
  std::string tcp_flags = "S";
  uint64_t vlan_id = 0;
  std::string hex;
};

struct SocketAddress {
  ByteVector address;
  uint16_t port = 0;
};

// Parses ADDRESS:PORT or [ADDRESS]:PORT if `has_port`, and otherwise ADDRESS.
absl::StatusOr<SocketAddress> parse_socket_address(const std::string& text, bool has_port) {
  const size_t separator = has_port ? text.rfind(':') : std::string::npos;
  std::string host = text.substr(0, separator);
  const bool has_brackets = host.starts_with('[') && host.ends_with(']');
  if (has_brackets) {
    host = host.substr(1, host.size() - 2);
  }
  const absl::StatusOr<InterfaceAddress> address = parse_interface_address(host);
  uint32_t port = 0;
  if (!address.ok() || host.find('/') != std::string::npos ||
      (has_port && (separator == std::string::npos || has_brackets != address->prefix.is_ipv6 ||
                    !absl::SimpleAtoi(text.substr(separator + 1), &port) || port > UINT16_MAX))) {
    return absl::InvalidArgumentError(
        fmt::format("expected {}, got \"{}\"",
                    has_port ? "ADDRESS:PORT or [IPV6-ADDRESS]:PORT" : "an IP address", text));
  }
  return SocketAddress{address->bytes, static_cast<uint16_t>(port)};
}

absl::StatusOr<std::string> parse_hex(std::string text) {
  std::erase_if(text,
                [](char character) { return absl::ascii_isspace(character) || character == ':'; });
  if (text.size() % 2 != 0 || !std::ranges::all_of(text, absl::ascii_isxdigit)) {
    return absl::InvalidArgumentError("--hex: expected pairs of hexadecimal digits");
  }
  return absl::HexStringToBytes(text);
}

absl::StatusOr<std::string> build_frame(const TraceOptions& options) {
  if (options.destination.empty()) {
    return absl::InvalidArgumentError(
        "expected PROTOCOL SOURCE DESTINATION, or --hex; see `zinnia trace --help`");
  }
  const auto source = parse_socket_address(options.source, options.protocol != "icmp");
  const auto destination = parse_socket_address(options.destination, options.protocol != "icmp");
  if (!source.ok() || !destination.ok()) {
    return source.ok() ? destination.status() : source.status();
  }
  if (source->address.size() != destination->address.size()) {
    return absl::InvalidArgumentError("SOURCE and DESTINATION must both be IPv4 or both be IPv6");
  }
  TcpFields fields{source->port, destination->port};
  for (const char letter : options.tcp_flags) {
    const size_t bit = std::string_view("FSRPAUEC").find(absl::ascii_toupper(letter));
    if (bit == std::string_view::npos) {
      return absl::InvalidArgumentError(
          fmt::format("--tcp-flags: expected letters of FSRPAUEC, got \"{}\"", options.tcp_flags));
    }
    fields.flags |= 1U << bit;
  }
  const PacketAddresses addresses{source->address, destination->address,
                                  static_cast<uint16_t>(options.vlan_id)};
  const ByteVector frame = options.protocol == "tcp" ? make_tcp_segment(addresses, fields)
                           : options.protocol == "udp"
                               ? make_udp_datagram(addresses, source->port, destination->port)
                               : make_echo_request(addresses, 1, 1);
  return std::string(frame.begin(), frame.end());
}

std::string describe_changes(const proto::TraceStage& stage) {
  std::map<std::string, int64_t> changes(stage.counter_changes().begin(),
                                         stage.counter_changes().end());
  if (stage.flow_count_change() != 0) {
    changes["flows"] = stage.flow_count_change();
  }
  return absl::StrJoin(changes, ", ", [](std::string* text, const auto& change) {
    *text += fmt::format("{} {:+}", change.first, change.second);
  });
}

void print_hop(const proto::TraceHop& hop, Console& console) {
  console.print_line(fmt::format("{} > {} on {}: {}", hop.input().peer(),
                                 format_link_end({hop.vswitch(), hop.input().port()}),
                                 hop.switch_name(), hop.input().summary()));
  std::vector<Row> rows;
  for (const proto::TraceStage& stage : hop.stages()) {
    for (const std::string& note : stage.notes()) {
      rows.push_back({stage.function(), "run", note});
    }
    if (!stage.drops().empty()) {
      rows.push_back({stage.function(), "drop", format_counters(stage.drops())});
    }
    for (const proto::TracedPacket& packet : stage.forwarded()) {
      rows.push_back({stage.function(), "forward", packet.summary()});
    }
    for (const proto::TracedPacket& packet : stage.returned()) {
      rows.push_back({stage.function(), "return", packet.summary()});
    }
    if (const std::string changes = describe_changes(stage); !changes.empty()) {
      rows.push_back({stage.function(), "count", changes});
    }
  }
  console.print_table(rows, "  ");
}

void print_trace(const proto::Trace& trace, Console& console) {
  for (const proto::TraceHop& hop : trace.hops()) {
    print_hop(hop, console);
  }
  for (const proto::TracedPacket& packet : trace.deliveries()) {
    console.print_line(fmt::format("Delivered to {}: {}", packet.peer(), packet.summary()));
  }
  if (!trace.drops().empty()) {
    console.print_line("Dropped: " + format_counters(trace.drops()));
  }
  if (trace.truncated()) {
    console.print_line(fmt::format("Still in the slice after {} hops", trace.hops_size()));
  } else if (trace.deliveries().empty() && trace.drops().empty()) {
    console.print_line("Consumed, or held for later");
  }
}

absl::Status run_trace(const TraceOptions& options, ApiClient& client, Console& console) {
  const auto frame = options.hex.empty() ? build_frame(options) : parse_hex(options.hex);
  if (!frame.ok()) {
    return frame.status();
  }
  proto::TraceRequest request;
  request.set_attachment(options.attachment);
  request.set_frame(*frame);
  return console.print_reply(client.trace_frame(options.slice, request), print_trace);
}

}  // namespace

void add_trace_command(CommandTable& commands) {
  const auto options = std::make_shared<TraceOptions>();
  CLI::App& command =
      commands.add_command("trace", "Show what a slice would do with a packet, changing nothing",
                           {bind_options(run_trace, options)});
  command.add_option("slice", options->slice, "The slice")
      ->required()
      ->check(make_name_validator());
  command.add_option("--from", options->attachment, "The attachment at which the packet enters")
      ->type_name("ATTACHMENT")
      ->required();
  CLI::Option* hex =
      command.add_option("--hex", options->hex, "A whole Ethernet frame in hexadecimal");
  command.add_option("protocol", options->protocol, "icmp selects an echo request")
      ->check(CLI::IsMember({"tcp", "udp", "icmp"}))
      ->excludes(hex);
  command.add_option("source", options->source, "ADDRESS:PORT, or ADDRESS for icmp");
  command.add_option("destination", options->destination, "Like source");
  command.add_option("--tcp-flags", options->tcp_flags, "Letters of FSRPAUEC")
      ->capture_default_str()
      ->excludes(hex);
  add_integer_option(command, "--vlan", options->vlan_id, 1, 4094, "VLAN tag")->excludes(hex);
}

}  // namespace zinnia::cli

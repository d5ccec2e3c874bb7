#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "store/supervisor.h"

namespace zinnia::kv {
namespace {

absl::StatusOr<ClusterMember> parse_member(const std::string& text) {
  const std::vector<std::string> sides = absl::StrSplit(text, '=');
  const std::vector<std::string> parts = absl::StrSplit(sides.back(), ':');
  if (sides.size() != 2 || sides[0].empty() || parts.size() < 2 || parts.size() > 3) {
    return absl::InvalidArgumentError(fmt::format(
        "invalid cluster member '{}': expected NAME=HOST:PEER_PORT[:SUPERVISOR_PORT]", text));
  }
  // A rebuild adds a temporary member at localhost:2380, and etcd refuses equal peer URLs.
  const std::string host = parts[0] == "localhost" ? "127.0.0.1" : parts[0];
  const auto peer = parse_host_port(host + ":" + parts[1]);
  if (!peer.ok()) {
    return peer.status();
  }
  const auto supervisor =
      parse_host_port(host + ":" + (parts.size() == 3 ? parts[2] : std::to_string(peer->port + 1)));
  if (!supervisor.ok()) {
    return supervisor.status();
  }
  if (peer->port == 0 || supervisor->port == 0) {
    return absl::InvalidArgumentError(fmt::format("cluster member '{}' has port 0", text));
  }
  return ClusterMember{sides[0], *peer, *supervisor};
}

}  // namespace

absl::StatusOr<std::vector<ClusterMember>> parse_cluster(std::string_view text) {
  std::vector<ClusterMember> members;
  std::set<std::string> used_values;
  const std::vector<std::string> items = absl::StrSplit(std::string(text), ',');
  for (const std::string& item : items) {
    auto member = parse_member(std::string(absl::StripAsciiWhitespace(item)));
    if (!member.ok()) {
      return member.status();
    }
    for (const std::string& value : {member->name, format_host_port(member->peer_address),
                                     format_host_port(member->supervisor_address)}) {
      if (!used_values.insert(value).second) {
        return absl::InvalidArgumentError(fmt::format(
            "the cluster uses '{}' twice (SUPERVISOR_PORT defaults to PEER_PORT + 1)", value));
      }
    }
    members.push_back(*std::move(member));
  }
  return members;
}

}  // namespace zinnia::kv

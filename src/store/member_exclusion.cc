#include "store/member_exclusion.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/clock.h"

namespace zinnia::kv {
namespace {

constexpr Duration kExclusionDelay = 5s;

bool has_voting_majority(const ClusterView& view) {
  const size_t voter_count = 1 + std::ranges::count_if(view.peers, &MemberReport::has_quorum);
  return voter_count > view.self.member_names.size() / 2;
}

}  // namespace

void MemberExclusion::record_reachability(const ClusterView& view) {
  for (const MemberReport& peer : view.peers) {
    unreachable_since_.erase(peer.name);
  }
  for (const std::string& name : list_unreachable_names(view)) {
    unreachable_since_.try_emplace(name, read_clock());
  }
}

bool MemberExclusion::has_stayed_unreachable(const std::string& name) const {
  return read_clock() - unreachable_since_.at(name) > kExclusionDelay;
}

ClusterView MemberExclusion::exclude_unreachable_members(ClusterView view) {
  const std::vector<EtcdMember> members = context_.list_members();
  if (members.empty() || !has_voting_majority(view)) {
    return view;
  }
  for (const std::string& name : list_unreachable_names(view)) {
    const auto member = std::ranges::find(members, name, &EtcdMember::name);
    if (member == members.end()) {
      std::erase(view.self.member_names, name);
    } else if (has_stayed_unreachable(name) && read_clock() >= next_removal_time_) {
      remove_member(*member);
      next_removal_time_ = read_clock() + kExclusionDelay;
    }
  }
  return view;
}

void MemberExclusion::restart_other_voter(const ClusterView& view) {
  if (view.peers.size() != 1 || !has_voting_majority(view) ||
      !std::ranges::all_of(list_unreachable_names(view),
                           std::bind_front(&MemberExclusion::has_stayed_unreachable, this))) {
    return;
  }
  const MemberReport& peer = view.peers.front();
  if (!peer.needs_restart || (view.self.needs_restart && view.self.name < peer.name)) {
    return;
  }
  std::vector<EtcdMember> voters = context_.list_members();
  std::erase_if(voters, [](const EtcdMember& member) { return member.is_learner; });
  const auto other = std::ranges::find(voters, peer.member_id, &EtcdMember::id);
  if (voters.size() == 2 && other != voters.end() && close_to_clients().ok()) {
    remove_member(*other);
    // The other voter may have opened the store again just before its removal.
    std::ignore = close_to_clients();
  }
}

void MemberExclusion::remove_member(const EtcdMember& member) {
  const auto removal =
      context_.call_etcd("/v3/cluster/member/remove", {{"ID", std::to_string(member.id)}});
  spdlog::info("store member {}: removing member {} to load the changed ca.crt or ca.crl: {}",
               context_.get_options().name, member.name, removal.status().ToString());
}

absl::Status MemberExclusion::close_to_clients() {
  return context_.call_etcd("/v3/kv/deleterange", {{"key", encode_bytes(kGenerationKey)}}).status();
}

}  // namespace zinnia::kv

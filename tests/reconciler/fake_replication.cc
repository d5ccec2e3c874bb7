// What the replicas of a vswitch would report. A primary writes to its followers' statuses
// directly.

#include <algorithm>

#include "reconciler/fake_cluster.h"
#include "reconciler/state/cluster_state.h"
#include "shard/steering.h"

namespace zinnia::testing {
namespace {

using proto::Placement;
using proto::ReplicaStatus;
using namespace reconciler;

class ReplicaStep {
 public:
  ReplicaStep(std::map<std::string, FakeSwitch>& switches, FakeSwitch& host,
              const Placement& placement, ReplicaStatus& status)
      : switches_(switches), host_(host), placement_(placement), status_(status) {}

  void advance_replica() {
    if (status_.role() == ReplicaStatus::ROLE_LEARNER) {
      advance_learner();
    }
    const bool was_fenced = status_.role() == ReplicaStatus::ROLE_FENCED;
    obey_fence();
    if (!was_fenced) {
      status_.clear_links();
      for (const proto::Port& port : host_.configs[placement_.vswitch_id()].ports()) {
        *status_.add_links() = host_.make_link_status(port.peer_id());
        host_.add_shard_links(port.peer_id(), *status_.mutable_links());
      }
      follow_shard_map();
    }
    status_.set_config_version(host_.configs[placement_.vswitch_id()].version());
    const bool is_member = has_replica(get_set(), status_.replica_id());
    status_.set_lacks_majority(is_member && list_peers(get_set()).empty());
    if (!status_.lacks_majority()) {
      status_.set_committed_config_version(status_.config_version());
    }
    if (status_.role() == ReplicaStatus::ROLE_FOLLOWER && is_member && can_win_election()) {
      start_term(status_, {status_.log_epoch(), status_.log_term() + 1});
    }
    if (status_.role() == ReplicaStatus::ROLE_PRIMARY) {
      lead_set();
    }
  }

 private:
  struct Peer {
    FakeSwitch* host;
    ReplicaStatus* status;
  };

  static void set_view(ReplicaStatus& status, View view, ReplicaStatus::Role role) {
    status.set_role(role);
    status.set_log_epoch(view.first);
    status.set_log_term(view.second);
    status.set_is_log_term_primary(role == ReplicaStatus::ROLE_PRIMARY);
    status.clear_committed();
    status.clear_lagging_replica_ids();
  }

  static void start_term(ReplicaStatus& status, View view) {
    set_view(status, view, ReplicaStatus::ROLE_PRIMARY);
  }

  static bool has_path(const FakeSwitch& first, const FakeSwitch& second) {
    return !first.suspects.contains(second.hello.name()) &&
           !second.suspects.contains(first.hello.name());
  }

  // The set of the log's epoch. Empty for a survivor's epoch, and before a recorded handoff.
  const proto::ReplicaSet& get_set() const {
    for (const proto::ReplicaSet* set : {&placement_.current(), &placement_.pending()}) {
      if (set->epoch() == status_.log_epoch()) {
        return *set;
      }
    }
    return proto::ReplicaSet::default_instance();
  }

  std::optional<Peer> find_peer(const proto::Member& member) const {
    FakeSwitch& host = switches_.at(member.switch_name());
    proto::VSwitchStatus* vswitch = find_value(host.statuses, placement_.vswitch_id());
    if (vswitch != nullptr && has_path(host_, host)) {
      for (ReplicaStatus& status : *vswitch->mutable_replicas()) {
        if (status.replica_id() == member.replica_id()) {
          return Peer{&host, &status};
        }
      }
    }
    return std::nullopt;
  }

  // The other members of `set` with which this replica could commit.
  std::vector<Peer> list_peers(const proto::ReplicaSet& set) const {
    std::vector<Peer> peers;
    for (const proto::Member& member : set.members()) {
      const std::optional<Peer> peer = find_peer(member);
      if (peer && peer->status != &status_ && peer->status->role() != ReplicaStatus::ROLE_LEARNER &&
          std::ranges::count(status_.lagging_replica_ids(), member.replica_id()) == 0) {
        peers.push_back(*peer);
      }
    }
    return peers;
  }

  void follow_shard_map() {
    using proto::BucketTransfer;
    const proto::VSwitchConfig& config = host_.configs[placement_.vswitch_id()];
    if (!config.has_shard()) {
      return;
    }
    const proto::EndpointGroup& map = host_.forwarding[config.shard().vswitch_id()].group();
    for (const proto::EndpointGroup::Member& member : map.members()) {
      if (member.index() != config.shard().index()) {
        *status_.add_links() = host_.make_link_status(member.endpoint_id());
      }
    }
    status_.set_shard_map_version(map.version());
    proto::BucketTransferStatus& transfer = *status_.mutable_bucket_transfer();
    if (transfer.id() != map.transfer().id()) {
      transfer.Clear();
      transfer.set_id(map.transfer().id());
    }
    const BucketTransfer::Phase phase = map.transfer().phase();
    if (phase == BucketTransfer::PHASE_COPYING) {
      transfer.set_refusal(host_.transfer_refusal);
      transfer.clear_steering_exceptions();
      for (const uint8_t bucket : host_.subscriber_pool_buckets) {
        constexpr uint32_t kSubscriber = 0x0a000001;
        if (Steering(map.steering()).get_address_bucket(kSubscriber) != bucket) {
          transfer.set_refusal("a subscriber uses the pool address of another bucket");
          transfer.clear_steering_exceptions();
          proto::Steering::Range& range = *transfer.add_steering_exceptions();
          range.set_first(kSubscriber);
          range.set_last(kSubscriber);
          range.set_first_bucket(bucket);
        }
      }
      transfer.set_is_ready(host_.copies_buckets && transfer.refusal().empty());
      transfer.set_entries_copied(map.transfer().buckets().size());
    }
    if (phase == BucketTransfer::PHASE_ARMED && host_.cuts_over) {
      transfer.set_is_committed(true);
    }
    transfer.set_is_finished(!transfer.refusal().empty() ||
                             phase == BucketTransfer::PHASE_FINISHING ||
                             (phase == BucketTransfer::PHASE_ABORTING && !transfer.is_committed()));
  }

  void advance_learner() {
    const proto::ReplicaSet& current = placement_.current();
    if (!has_replica(current, status_.replica_id())) {
      if (host_.finishes_copies) {
        status_.set_entries_copied(host_.flow_count);
        set_view(status_, {current.epoch(), 1}, ReplicaStatus::ROLE_FOLLOWER);
      }
    } else if (placement_.origin() == Placement::ORIGIN_CREATION && status_.log_epoch() == 0) {
      enter_set(status_, current);
    }
  }

  static void enter_set(ReplicaStatus& status, const proto::ReplicaSet& set) {
    if (status.replica_id() == set.planned_primary_id()) {
      start_term(status, {set.epoch(), 1});
    } else if (has_replica(set, status.replica_id())) {
      set_view(status, {set.epoch(), 1}, ReplicaStatus::ROLE_FOLLOWER);
    } else {
      set_view(status, {set.epoch(), 0}, ReplicaStatus::ROLE_RETIRED);
    }
  }

  void obey_fence() {
    status_.set_fence_epoch(placement_.fence_epoch());
    if (placement_.fence_epoch() <= status_.log_epoch()) {
      if (status_.role() == ReplicaStatus::ROLE_FENCED) {
        status_.set_role(status_.is_log_term_primary() ? ReplicaStatus::ROLE_PRIMARY
                                                       : ReplicaStatus::ROLE_FOLLOWER);
      }
    } else if (placement_.survivor_id() == status_.replica_id()) {
      start_term(status_, {placement_.fence_epoch(), 1});
    } else if (status_.role() != ReplicaStatus::ROLE_LEARNER) {
      status_.set_role(ReplicaStatus::ROLE_FENCED);
    }
  }

  bool can_win_election() const {
    const std::vector<Peer> peers = list_peers(get_set());
    const auto is_lost = [&](const proto::Member& member) {
      const FakeSwitch& host = switches_.at(member.switch_name());
      return !has_path(host_, host) || host.hello.incarnation() != member.incarnation();
    };
    return peers.size() == 1 && peers[0].status->role() == ReplicaStatus::ROLE_FOLLOWER &&
           get_log_view(*peers[0].status) <= get_log_view(status_) &&
           std::ranges::any_of(get_set().members(), is_lost) &&
           ReplicaStep(switches_, *peers[0].host, placement_, *peers[0].status)
                   .list_peers(get_set())
                   .size() == 1;
  }

  void lead_set() {
    const View view = get_log_view(status_);
    bool has_commit = false;
    status_.clear_unreachable_replica_ids();
    for (const proto::Member* member : list_replicas(placement_)) {
      const std::optional<Peer> peer = find_peer(*member);
      if (!peer) {
        status_.add_unreachable_replica_ids(member->replica_id());
      } else if (get_log_view(*peer->status) > view) {
        status_.set_role(ReplicaStatus::ROLE_FOLLOWER);
        return;
      } else if (peer->status != &status_ && peer->status->fence_epoch() <= view.first &&
                 peer->status->role() != ReplicaStatus::ROLE_LEARNER) {
        if (get_log_view(*peer->status) < view && peer->host->receives_handoff) {
          set_view(*peer->status, view, ReplicaStatus::ROLE_FOLLOWER);
        }
        has_commit |= has_replica(get_set(), member->replica_id());
      }
    }
    if (has_commit) {
      release_outputs();
    }
    status_.clear_missing_paths();
    status_.clear_narrow_path();
    if ((has_commit || placement_.survivor_id() != 0) &&
        view.first < placement_.pending().epoch()) {
      decide_move();
    }
  }

  void release_outputs() {
    status_.set_is_settled(host_.settles_outputs);
    if (status_.committed()) {
      return;
    }
    status_.set_committed(true);
    for (const proto::LinkStatus& link : status_.links()) {
      for (auto& [name, neighbor] : switches_) {
        if (neighbor.hello.address() == link.peer_address()) {
          neighbor.accepted_views[placement_.vswitch_id()] = get_log_view(status_);
        }
      }
    }
  }

  void decide_move() {
    const proto::ReplicaSet& pending = placement_.pending();
    if (placement_.phase() == Placement::PHASE_ABORTING && host_.confirms_abort) {
      status_.set_refused_epoch(pending.epoch());
    }
    if (placement_.phase() != Placement::PHASE_ARMED || !host_.appends_handoff) {
      return;
    }
    const proto::Member& target = get_primary(pending);
    if (placement_.needs_capacity_proof() &&
        switches_.at(target.switch_name()).narrow_vswitch_ids.contains(placement_.vswitch_id())) {
      status_.mutable_narrow_path()->set_from_address(host_.hello.address());
      status_.mutable_narrow_path()->set_to_address(target.address());
      return;
    }
    for (const proto::Member& member : pending.members()) {
      for (const std::string& name : switches_.at(member.switch_name()).missing_paths) {
        const proto::Hello& other = switches_.at(name).hello;
        if (!other.gateway() && find_member(pending, other.incarnation()) == nullptr) {
          continue;
        }
        ReplicaStatus::MissingPath& path = *status_.add_missing_paths();
        path.set_replica_id(member.replica_id());
        path.set_address(other.address());
      }
    }
    for (const proto::Member* member : list_replicas(placement_)) {
      const std::optional<Peer> peer = find_peer(*member);
      if (peer && peer->host->receives_handoff && status_.missing_paths().empty()) {
        enter_set(*peer->status, pending);
        peer->host->has_new_log_record = true;
      }
    }
  }

  std::map<std::string, FakeSwitch>& switches_;
  FakeSwitch& host_;
  const Placement& placement_;
  ReplicaStatus& status_;
};

}  // namespace

void follow_placement(std::map<std::string, FakeSwitch>& switches, FakeSwitch& fake,
                      const Placement& placement) {
  if (find_named_member(placement, fake.hello.incarnation()) == nullptr) {
    fake.statuses.erase(placement.vswitch_id());
    return;
  }
  proto::VSwitchStatus& status = fake.statuses[placement.vswitch_id()];
  status.set_vswitch_id(placement.vswitch_id());
  status.set_slice_id(placement.slice_id());
  status.set_placement_version(placement.version());
  status.set_keys_version(fake.keys[placement.slice_id()].version());
  const auto former = std::exchange(*status.mutable_replicas(), {});
  for (const proto::Member* member : list_named_members(placement)) {
    if (member->incarnation() == fake.hello.incarnation()) {
      const auto kept = std::ranges::find(former, member->replica_id(), &ReplicaStatus::replica_id);
      ReplicaStatus& replica = *status.add_replicas() =
          kept != former.end() ? *kept : ReplicaStatus();
      replica.set_replica_id(member->replica_id());
      ReplicaStep(switches, fake, placement, replica).advance_replica();
    }
  }
}

}  // namespace zinnia::testing

#include "replication/replica_state.h"

#include "base/check.h"
#include "replication/transfer_state.h"
#include "shard/sibling_record.h"
#include "state/section_codec.h"

namespace zinnia {
namespace {

// A machine whose clock is faster than the primary's corrects at most 1/1000 of the time between
// two records. Anything more is taken as a delay of the record.
constexpr int kDriftDivisor = 1000;
constexpr Duration kMaxDriftCorrection = 100ms;

std::shared_ptr<ChainScratch> get_chain_scratch(SwitchContext& local) {
  if (local.chain_scratch == nullptr) {
    local.chain_scratch = Pipeline::create_scratch();
  }
  return local.chain_scratch;
}

bool are_valid_markers(const proto::Checkpoint::Link& link) {
  Bytes records = view_string(link.markers());
  while (records.size() >= kRecordHeaderSize &&
         kRecordHeaderSize + load_be32(records.data()) <= records.size()) {
    records = records.subspan(kRecordHeaderSize + load_be32(records.data()));
  }
  return records.empty() && link.markers().size() <= link.output_cursor();
}

}  // namespace

const proto::LaneMap& ReplicaState::Metadata::get_lane_map(EndpointId port_id,
                                                           uint32_t expected_generation) const {
  const auto entry = lane_maps.find(port_id);
  return entry != lane_maps.end() && generation == expected_generation
             ? entry->second
             : proto::LaneMap::default_instance();
}

ReplicaState::ReplicaState(const VSwitchContext& context, Time now)
    : context_(context),
      store_(std::make_shared<StateStore>(context.slice.local.allocator,
                                          load<uint64_t>(context.slice.local.incarnation.data()))),
      clock_offset_(-now),
      pipeline_(*store_, unlogged_drops_, get_chain_scratch(context.slice.local)) {}

ReplicaState::~ReplicaState() {
  store_->commit_changes(store_->get_undo_mark());
  store_->drop_all_tables();
  reclaim_dropped_tables();
}

const ReplicaState::Link* ReplicaState::find_link(uint32_t serial) const {
  const auto link = std::ranges::find(metadata_.links, serial, &Link::serial);
  return link == metadata_.links.end() ? nullptr : &*link;
}

void ReplicaState::follow_clock(Time clock, Time latest_time) {
  Duration offset = clock - latest_time;
  if (const std::optional<Time> former_clock = std::exchange(record_clock_, clock)) {
    offset = std::max(offset, clock_offset_ - std::clamp((clock - *former_clock) / kDriftDivisor,
                                                         0ns, kMaxDriftCorrection));
  }
  clock_offset_ = offset;
}

void set_primary(proto::ReplicaSet& replica_set, ReplicaId primary_id) {
  auto& members = *replica_set.mutable_members();
  const auto primary = std::ranges::find(members, primary_id, &proto::Member::replica_id);
  if (primary != members.end()) {
    members.SwapElements(0, static_cast<int>(primary - members.begin()));
  }
}

std::vector<LinkIdentity> list_ports(const proto::VSwitchConfig& config) {
  std::vector<LinkIdentity> ports;
  uint32_t index = 0;
  for (const proto::Port& port : config.ports()) {
    ports.push_back({index++, port.link_id(), port.peer_id()});
  }
  if (config.has_shard()) {
    ports.push_back(
        {index, get_logical_sibling_link_id(config.shard()), config.shard().vswitch_id()});
  }
  return ports;
}

std::vector<LinkIdentity> list_links(const proto::VSwitchConfig& config, const PeerGroups& groups) {
  std::vector<LinkIdentity> links;
  for (const LinkIdentity& port : list_ports(config)) {
    const bool is_sibling_port = std::cmp_equal(port.port, config.ports_size());
    const auto group = groups.find(port.peer_id);
    if (group == groups.end()) {
      if (!is_sibling_port) {
        links.push_back(port);
      }
      continue;
    }
    for (const proto::EndpointGroup::Member& member : group->second.members()) {
      if (!is_sibling_port) {
        links.push_back(
            {port.port, derive_link_id(port.link_id, get_link_index(group->second, member.index())),
             member.endpoint_id()});
      } else if (member.index() != config.shard().index()) {
        links.push_back({port.port,
                         get_sibling_link_id(config.shard(), group->second, member.index()),
                         member.endpoint_id()});
      }
    }
  }
  return links;
}

const proto::EndpointGroup* ReplicaState::Metadata::find_shards() const {
  const auto entry = peer_groups.find(config->spec.shard().vswitch_id());
  return config->spec.has_shard() && entry != peer_groups.end() && entry->second.has_steering()
             ? &entry->second
             : nullptr;
}

void ReplicaState::update_bucket_owners() {
  owns_buckets_ = true;
  if (pipeline_.get_shard() == nullptr) {
    return;
  }
  const proto::EndpointGroup* shards = metadata_.find_shards();
  const uint32_t index = get_config().shard().index();
  const TransferStage stage = metadata_.transfer.stage();
  const std::string owners = shards != nullptr ? compute_bucket_owners(*shards, stage) : "";
  owns_buckets_ = std::ranges::count(view_string(owners), index) != 0;
  pipeline_.set_bucket_owners(owners);
  pipeline_.get_copier().set_transferring(stage != proto::TransferState::STAGE_IDLE &&
                                          !is_final_stage(stage));
}

ConfigPointer ReplicaState::resolve_config(const std::string& serialized_spec) const {
  if (serialized_spec.empty() || serialized_spec == metadata_.config->serialized_spec) {
    return metadata_.config;
  }
  for (const ConfigPointer& config : context_.configs) {
    if (config->serialized_spec == serialized_spec) {
      return config;
    }
  }
  // No controller has sent this version to this switch, so the packet thread must compile it.
  proto::VSwitchConfig spec;
  return spec.ParseFromString(serialized_spec) ? compile_config(std::move(spec)).value_or(nullptr)
                                               : nullptr;
}

void ReplicaState::apply_lane_maps(const proto::Checkpoint& checkpoint) {
  metadata_.lane_maps.clear();
  for (const proto::Checkpoint::PeerGroup& entry : checkpoint.peer_groups()) {
    const proto::EndpointGroup& group = metadata_.peer_groups.at(entry.peer_id());
    if (!group.is_lane_group()) {
      continue;
    }
    metadata_.lane_maps.emplace(entry.peer_id(), entry.lane_map());
    for (Link& link : metadata_.links) {
      const auto lane = std::ranges::find(group.members(), link.end.peer_id,
                                          &proto::EndpointGroup::Member::endpoint_id);
      if (lane != group.members().end()) {
        const uint32_t session = link.end.peer_generation;
        link.lane_address = {lane->address()};
        // No controller knows a lane's session.
        context_.slice.forwarding.update_location(link.end.peer_id,
                                                  {{session, 0}, session, link.lane_address});
      }
    }
  }
}

bool ReplicaState::apply_checkpoint(proto::Checkpoint checkpoint) {
  const ConfigPointer config = resolve_config(checkpoint.config());
  const FeatureLevel level = std::max(checkpoint.feature_level(), kMinFeatureLevel);
  if (config == nullptr || level > kMaxFeatureLevel || checkpoint.replica_set().members().empty() ||
      !std::ranges::all_of(checkpoint.peer_groups(),
                           [](const auto& entry) { return is_group_valid(entry.group()); }) ||
      !std::ranges::all_of(checkpoint.links(), [](const auto& link) {
        return are_valid_offsets(link.freed(), link.output_cursor()) && are_valid_markers(link);
      })) {
    return false;
  }
  PeerGroups peer_groups;
  for (const proto::Checkpoint::PeerGroup& entry : checkpoint.peer_groups()) {
    peer_groups.emplace(entry.peer_id(), entry.group());
  }
  const std::vector<LinkIdentity> identities = list_links(config->spec, peer_groups);
  if (std::cmp_not_equal(checkpoint.links_size(), identities.size())) {
    return false;
  }
  if (config != metadata_.config) {
    pipeline_.install_config(config);
    metadata_.config = config;
    reclaim_dropped_tables();
  }
  std::vector<Link> links;
  for (const proto::Checkpoint::Link& entry : checkpoint.links()) {
    const LinkIdentity& identity = identities[links.size()];
    const Link* former = find_link(entry.serial());
    links.push_back({entry.serial(),
                     identity.port,
                     {entry.input_cursor(), entry.output_cursor()},
                     entry.freed(),
                     former != nullptr ? former->outputs
                                       : std::make_shared<SparseQueue>(
                                             context_.slice.local.allocator, entry.freed()),
                     {identity.link_id, context_.id, identity.peer_id, entry.peer_generation(),
                      checkpoint.generation()},
                     {{entry.fence_version(), entry.fence_epoch()},
                      {entry.accepted_epoch(), entry.accepted_term()}}});
    links.back().outputs->extend(entry.output_cursor());
    links.back().outputs->fill(entry.output_cursor() - entry.markers().size(),
                               view_string(entry.markers()));
    links.back().outputs->trim(entry.freed());
  }
  metadata_.links = std::move(links);
  metadata_.peer_groups = std::move(peer_groups);
  metadata_.transfer = checkpoint.transfer();
  apply_lane_maps(checkpoint);
  update_bucket_owners();
  metadata_.replica_set = std::move(*checkpoint.mutable_replica_set());
  metadata_.link_stops = std::move(*checkpoint.mutable_link_stops());
  if (metadata_.generation != 0 && metadata_.generation < checkpoint.generation()) {
    pipeline_.get_copier().mark_outdated();
  }
  metadata_.generation = checkpoint.generation();
  metadata_.last_link_serial = checkpoint.last_link_serial();
  metadata_.refused_epoch = checkpoint.refused_epoch();
  metadata_.state_loss_clock =
      Time(std::min<uint64_t>(checkpoint.state_loss_clock_ns(), kMaxStreamClock.count()));
  metadata_.state_loss_count = checkpoint.state_loss_count();
  store_->set_state_loss(metadata_.state_loss_clock, metadata_.state_loss_count);
  metadata_.confirmation_view = {checkpoint.confirmation_epoch(), checkpoint.confirmation_term()};
  metadata_.feature_level = level;
  store_->set_feature_level(level);
  // The record proves that the level is active, so a successor continues in it without a
  // controller.
  context_.slice.local.outbox.raise_feature_level(level);
  return true;
}

bool ReplicaState::apply_batch(const BatchRecord& batch, ByteVector& staged_changes) {
  for (size_t offset = 0; offset < batch.link_updates.size(); offset += sizeof(LinkUpdate)) {
    const auto update = load<LinkUpdate>(&batch.link_updates[offset]);
    if (!is_valid_update(update)) {
      return false;
    }
    apply_link_update(update);
  }
  for (ByteReader reader(batch.literals); !reader.is_empty();) {
    const auto header = reader.read_object<LiteralHeader>();
    const Bytes records = reader.read_bytes(header.size);
    if (reader.has_failed() || header.link_index >= metadata_.links.size()) {
      return false;
    }
    SparseQueue& outputs = *metadata_.links[header.link_index].outputs;
    if (header.offset > outputs.get_end() || header.size > outputs.get_end() - header.offset) {
      return false;
    }
    outputs.fill(header.offset, records);
  }
  if (batch.changes.empty()) {
    return true;
  }
  ByteVector& sections = context_.slice.local.record;
  if (!decompress_sections(batch.changes, sections) || !store_->validate_changes(sections)) {
    return false;
  }
  append_bytes(staged_changes, sections);
  return true;
}

void ReplicaState::undo_changes(UndoLog::Mark mark, const Metadata* former_metadata) {
  store_->set_undo_recording(false);
  store_->undo_changes(mark);
  if (former_metadata != nullptr) {
    if (former_metadata->config != metadata_.config) {
      pipeline_.install_config(former_metadata->config);
      reclaim_dropped_tables();
    }
    metadata_ = *former_metadata;
    update_bucket_owners();
    store_->set_feature_level(metadata_.feature_level);
    store_->set_state_loss(metadata_.state_loss_clock, metadata_.state_loss_count);
  }
  for (const Link& link : metadata_.links) {
    link.outputs->truncate(link.cursors.output);
    ZINNIA_CHECK(link.outputs->get_end() == link.cursors.output);
  }
}

void ReplicaState::list_hot_memory(WorkingSet& set) const {
  set.add_members(store_, processed_traffic_);
  // Its total comes first.
  set.add_range(&unlogged_drops_, 1);
  set.add_object(metadata_.links);
  set.add_object(store_->get_undo_log());
  for (const Link& link : metadata_.links) {
    set.add_members(link.serial, link.outputs);
    set.add_object(*link.outputs);
  }
}

}  // namespace zinnia

#include "function/firewall/firewall.h"

#include <algorithm>
#include <utility>

#include "function/common/settings.h"
#include "function/verdict.h"

namespace zinnia {
namespace {

constexpr Duration kCounterUpdateInterval = 100us;

}  // namespace

Firewall::Firewall(StateStore& store, uint64_t id)
    : filter_(
          store, {id, 0},
          [this](PacketBatch& batch, const Packet& packet) { return apply_rules(batch, packet); }),
      rule_counters_(store, id) {}

void Firewall::use_compiled(const std::any& compiled) {
  classifier_ = std::any_cast<Classifier>(&compiled);
  rule_counters_.invalidate_entries();
}

void Firewall::configure(const proto::FunctionSpec& spec, const proto::VSwitchConfig& config) {
  filter_.get_limiter().set_limits(config.limits(), config.has_shard());
  // The defaults are those of Linux connection tracking.
  const proto::FirewallTimeouts& timeouts = spec.firewall().timeouts();
  filter_.set_settings({
      .has_midstream_pickup = spec.firewall().midstream_pickup(),
      .has_liberal_window = spec.firewall().liberal_window(),
      .tcp_opening_timeout = get_timeout(timeouts.tcp_opening_s(), 120s),
      .tcp_established_timeout = get_timeout(timeouts.tcp_established_s(), 120h),
      .tcp_closing_timeout = get_timeout(timeouts.tcp_closing_s(), 120s),
      .tcp_reset_timeout = get_timeout(timeouts.tcp_reset_s(), 10s),
      .udp_timeout = get_timeout(timeouts.udp_s(), 30s),
      .udp_stream_timeout = get_timeout(timeouts.udp_stream_s(), 120s),
      .icmp_timeout = get_timeout(timeouts.icmp_s(), 30s),
      .other_timeout = get_timeout(timeouts.other_s(), 600s),
  });
}

void Firewall::process_batch(PacketBatch& batch) {
  filter_.filter_batch<IpVersions::kBoth>(batch, 0);
  if (rule_counters_.has_pending_counts()) {
    rule_counters_.write_counts(classifier_->get_rules());
  }
}

bool Firewall::list_hot_memory(WorkingSet& set) const {
  set.add_range(this, 1);
  filter_.list_hot_memory(set);
  rule_counters_.list_hot_memory(set);
  return true;
}

void Firewall::run_timer(PacketBatch& batch) {
  rule_counters_.update_entries(*classifier_);
  next_counter_update_ = batch.get_clock() + kCounterUpdateInterval;
}

proto::DropReason Firewall::apply_rules(PacketBatch& batch, const Packet& packet) {
  const std::optional<size_t> index = classifier_->find_rule(packet.view, batch.get_side());
  if (!index) {
    return proto::DROP_REASON_POLICY;
  }
  const Rule& rule = classifier_->get_rules()[*index];
  rule_counters_.add_packet(*index);
  if (rule.action == proto::FirewallRule::ACTION_REJECT &&
      reply_limiter_.admit_error(packet.view, batch.get_clock())) {
    batch.originate_packet(packet.view.get_protocol() == kProtocolTcp
                               ? make_tcp_reset(packet.view)
                               : make_icmp_error(packet.view, IcmpError::kProhibited),
                           get_opposite_side(batch.get_side()));
  }
  return rule.action == proto::FirewallRule::ACTION_ALLOW ? kForward : proto::DROP_REASON_POLICY;
}

bool Firewall::describe_entry(uint8_t table_index, const uint8_t* entry, proto::Flow& flow) const {
  if (table_index >= kFirstAuxiliaryTableIndex) {
    return false;
  }
  ConnectionFilter::describe_entry(table_index, entry, flow);
  return true;
}

void Firewall::read_statistics(proto::FunctionStatistics& statistics) const {
  statistics.set_flow_count(filter_.get_flow_count());
  (*statistics.mutable_counters())["flows_created"] = filter_.get_created_flow_count();
  rule_counters_.read_counts(classifier_->get_rules(), statistics);
}

}  // namespace zinnia

#include "simulation/slice_specs.h"

#include <fmt/format.h>
#include <google/protobuf/text_format.h>

#include "simulation/tenant.h"
#include "spec/shard_names.h"

namespace zinnia::simulation {
namespace {

// Short enough for entries to expire during snapshots.
double draw_short_timeout_s(Random& random) { return 0.001 + 0.2 * random.draw_fraction(); }

// The functions next to `wan`. None of them drops a packet of the tenant's.
void draw_edge_functions(Random& random, proto::VSwitchSpec& vswitch) {
  constexpr std::array kFunctions = {
      "policer { per_subscriber: true from_inside { packets_per_s: 1000000 } }",
      R"(load_balancer { backend_port: "outside" timeouts { udp_s: 86400 }
                         services { name: "web" protocol: "udp" address: "192.0.2.1" port: 80
                                    backends { address: "192.0.2.11" }
                                    backends { address: "192.0.2.12" port: 8080 } } })",
      R"(nat { pool: "203.0.113.0/30" separate_vlans: true timeouts { udp_s: 86400 } })",
      R"(router { ports { name: "inside" addresses: "10.255.255.254/8" }
                  ports { name: "outside" addresses: "192.0.2.254/24" }
                  routes { prefixes: "203.0.113.0/24" port: "inside" } })"};
  for (const char* function : kFunctions) {
    if (random.draw_boolean(0.5)) {
      add_function(vswitch, function);
    }
  }
}

}  // namespace

void add_function(proto::VSwitchSpec& vswitch, const std::string& text) {
  if (!google::protobuf::TextFormat::ParseFromString(text, vswitch.add_functions())) {
    std::abort();
  }
}

proto::SliceSpec draw_slice_spec(Random& random, size_t slice_index, const ChainOptions& options) {
  proto::SliceSpec spec;
  spec.set_name(fmt::format("slice{}", slice_index));
  spec.set_backups(options.backup_count);
  spec.mutable_limits()->set_bits_per_s(options.bits_per_s);
  spec.mutable_limits()->set_packets_per_s(1'000'000);
  for (const char* name : {"lan", "wan"}) {
    const std::string gateway =
        format_switch_name(options.gateway_indexes[spec.attachments_size()]);
    proto::AttachmentSpec& attachment = *spec.add_attachments();
    attachment.set_name(name);
    attachment.set_gateway(gateway);
    attachment.mutable_stream()->set_listen(fmt::format("unix:/run/{}-{}", spec.name(), name));
    set_mobility(spec, slice_index, spec.attachments_size() - 1, options.mobility);
  }
  spec.add_links()->set_from("lan");
  for (size_t count = options.vswitch_count; count > 0; --count) {
    proto::VSwitchSpec& vswitch = *spec.add_vswitches();
    vswitch.set_name(fmt::format("v{}", spec.vswitches_size() - 1));
    add_function(vswitch,
                 fmt::format("name: '{}' meter {{ idle_timeout_s: 86400 }}", kExactMeterName));
    add_function(vswitch, fmt::format("name: 'expiring' meter {{ idle_timeout_s: {} }}",
                                      draw_short_timeout_s(random)));
    add_function(vswitch, R"(firewall { rules { action: ACTION_ALLOW from: "inside" }
                                        timeouts { udp_s: 86400 udp_stream_s: 86400 } })");
    spec.mutable_links()->rbegin()->set_to(vswitch.name() + ".inside");
    spec.add_links()->set_from(vswitch.name() + ".outside");
  }
  draw_edge_functions(random, *spec.mutable_vswitches()->rbegin());
  spec.mutable_links()->rbegin()->set_to("wan");
  return spec;
}

void set_mobility(proto::SliceSpec& spec, size_t slice_index, int side, Mobility mobility) {
  if (mobility == Mobility::kFixed) {
    return;
  }
  proto::AttachmentSpec& attachment = *spec.mutable_attachments(side);
  attachment.add_gateways(attachment.gateway());
  attachment.add_gateways(
      format_switch_name(attachment.gateway() == format_switch_name(0) ? 1 : 0));
  attachment.clear_gateway();
  if (mobility == Mobility::kFloating) {
    // DeliveryChecker expects one FIFO queue. ManagedIngress scenarios use a single flow instead.
    attachment.set_queue_delay_ms(0);
    proto::VxlanAttachment& vxlan = *attachment.mutable_vxlan();
    vxlan.set_vni(1 + 2 * slice_index + side);
    vxlan.set_remote("172.16.0.2");
    vxlan.set_listen(fmt::format("172.16.1.{}", vxlan.vni()));
    vxlan.set_floating_interface("eth0");
  }
}

void set_shard_count(proto::VSwitchSpec& vswitch, uint32_t shard_count) {
  vswitch.mutable_sharding()->set_min_shards(shard_count);
  vswitch.mutable_sharding()->set_max_shards(shard_count);
}

void add_static_mappings(proto::NatSpec& nat) {
  for (uint32_t index = 0; index < Tenant::kHostCount * Tenant::kPublishedPortCount; ++index) {
    proto::NatStaticMapping& mapping = *nat.add_static_mappings();
    mapping.set_protocol("udp");
    mapping.set_inside(fmt::format("10.0.0.{}:{}", 1 + index % Tenant::kHostCount,
                                   Tenant::kFirstPort + index / Tenant::kHostCount));
    mapping.set_outside(fmt::format("203.0.113.1:{}", 100 + index));
  }
}

void draw_sharding(Random& random, proto::SliceSpec& spec) {
  for (proto::VSwitchSpec& vswitch : *spec.mutable_vswitches()) {
    if (&vswitch != &*spec.vswitches().rbegin() && random.draw_boolean(0.5)) {
      continue;
    }
    set_shard_count(vswitch, random.draw_option({2, 2, 3, 4}));
    for (proto::FunctionSpec& function : *vswitch.mutable_functions()) {
      if (function.has_nat() && random.draw_boolean(0.7)) {
        add_static_mappings(*function.mutable_nat());
      }
    }
  }
}

void allow_resharding(proto::VSwitchSpec& vswitch) {
  vswitch.mutable_sharding()->set_min_shards(1);
  vswitch.mutable_sharding()->set_max_shards(kMaxElasticShardCount);
  vswitch.mutable_sharding()->set_automatic(false);
}

proto::OperationRequest build_resharding(const proto::SliceView& slice,
                                         const std::string& vswitch_name, uint32_t shard_count) {
  const uint32_t former_count = std::ranges::count_if(slice.vswitches(), [&](const auto& shard) {
    return strip_shard_index(shard.name()) == vswitch_name;
  });
  proto::OperationRequest request;
  proto::ReshardRequest& change =
      shard_count < former_count ? *request.mutable_merge() : *request.mutable_split();
  change.set_slice(slice.name());
  change.set_vswitch(vswitch_name);
  change.set_shards(shard_count);
  return request;
}

proto::OperationRequest draw_resharding(Random& random, const proto::SliceView& slice) {
  const std::string name(strip_shard_index(random.draw_element(slice.vswitches()).name()));
  proto::OperationRequest request =
      build_resharding(slice, name, random.draw_integer(1, kMaxElasticShardCount));
  // A slow copy overlaps with more changes of the tables.
  request.set_copy_bytes_per_s(random.draw_option({0, 0, 1'000'000}));
  return request;
}

void draw_spec_change(Random& random, proto::SliceSpec& spec) {
  proto::VSwitchSpec& vswitch =
      *spec.mutable_vswitches(static_cast<int>(random.draw_index(spec.vswitches_size())));
  auto& functions = *vswitch.mutable_functions();
  if (functions[0].has_program() && random.draw_boolean(0.7)) {
    // Replaces the map `blocks`, which the program then fills or leaves empty.
    proto::ProgramSpec& program = *functions[0].mutable_program();
    program.mutable_tables(0)->set_generation(program.tables(0).generation() + 1);
    program.mutable_constants(0)->set_value(random.draw_boolean(0.5) ? "3" : "0");
  } else if (random.draw_boolean(0.3)) {
    functions[1].mutable_meter()->set_idle_timeout_s(draw_short_timeout_s(random));
  } else if (functions[2].name() == "optional") {
    functions.DeleteSubrange(2, 1);
  } else {
    add_function(vswitch, "name: 'optional' meter {}");
    std::rotate(functions.pointer_begin() + 2, functions.pointer_end() - 1,
                functions.pointer_end());
  }
}

}  // namespace zinnia::simulation

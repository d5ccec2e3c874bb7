#include "simulation/mesh_specs.h"

#include <fmt/format.h>

#include "simulation/slice_specs.h"

namespace zinnia::simulation {
namespace {

// draw_spec_change() expects two meters before `function`. Returns the name of the vswitch.
std::string add_vswitch(proto::SliceSpec& spec, const std::string& function) {
  proto::VSwitchSpec& vswitch = *spec.add_vswitches();
  vswitch.set_name(fmt::format("v{}", spec.vswitches_size() - 1));
  add_function(vswitch, "name: 'lasting' meter { idle_timeout_s: 86400 }");
  add_function(vswitch, "name: 'expiring' meter { idle_timeout_s: 0.1 }");
  add_function(vswitch, function);
  return vswitch.name();
}

void add_link(proto::SliceSpec& spec, const std::string& from, const std::string& to) {
  proto::LinkSpec& link = *spec.add_links();
  link.set_from(from);
  link.set_to(to);
}

}  // namespace

void set_mesh_topology(proto::SliceSpec& spec, const MeshOptions& options) {
  spec.clear_attachments();
  spec.clear_vswitches();
  spec.clear_links();
  std::vector<std::string> routers(options.router_count);
  for (size_t index = 0; index < options.gateway_indexes.size(); ++index) {
    proto::AttachmentSpec& attachment = *spec.add_attachments();
    attachment.set_name(fmt::format("a{}", index));
    attachment.set_gateway(format_switch_name(options.gateway_indexes[index]));
    attachment.mutable_stream()->set_listen(fmt::format("unix:/run/{}-a{}", spec.name(), index));
    // The meters lie on the port "inside".
    const std::string port = index < routers.size() ? "inside" : fmt::format("p{}", index);
    routers[index % routers.size()] += fmt::format(
        "ports {{ name: '{0}' }} routes {{ prefixes: '10.{1}.0.0/16' port: '{0}' }} ", port, index);
    add_link(spec, attachment.name(), fmt::format("v{}.{}", index % routers.size(), port));
  }
  for (size_t index = 0; index < routers.size(); ++index) {
    if (routers.size() > 1) {
      routers[index] += R"(ports { name: "previous" } ports { name: "next" }
                           routes { prefixes: "10.0.0.0/8" port: "next" })";
      add_link(spec, fmt::format("v{}.next", index),
               fmt::format("v{}.previous", (index + 1) % routers.size()));
    }
    add_vswitch(spec, fmt::format("router {{ {} }}", routers[index]));
  }
}

void insert_vswitch(proto::SliceSpec& spec, int link_index) {
  const std::string name = add_vswitch(spec, "name: 'last' meter {}");
  add_link(spec, name + ".outside", spec.links(link_index).to());
  spec.mutable_links(link_index)->set_to(name + ".inside");
}

void draw_mesh_topology(Random& random, proto::SliceSpec& spec) {
  MeshOptions options{random.draw_option<size_t>({1, 1, 2, 3, 3}),
                      std::vector<size_t>(random.draw_integer(3, 4))};
  std::ranges::generate(options.gateway_indexes, [&] { return random.draw_index(kGatewayCount); });
  set_mesh_topology(spec, options);
  for (size_t count = random.draw_index(3); count > 0; --count) {
    insert_vswitch(spec, static_cast<int>(random.draw_index(spec.links_size())));
  }
}

}  // namespace zinnia::simulation

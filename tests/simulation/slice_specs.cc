#include "simulation/slice_specs.h"

#include <google/protobuf/text_format.h>

namespace zinnia::simulation {
namespace {

void add_function(proto::VSwitchSpec& vswitch, const std::string& text) {
  if (!google::protobuf::TextFormat::ParseFromString(text, vswitch.add_functions())) {
    std::abort();
  }
}

// Short enough for entries to expire during snapshots.
double draw_short_timeout_s(Random& random) { return 0.001 + 0.2 * random.draw_fraction(); }

}  // namespace

proto::SliceSpec draw_slice_spec(Environment& environment, const Slice& slice) {
  Random& random = environment.random;
  proto::SliceSpec spec;
  spec.set_name(fmt::format("slice{}", slice.index));
  spec.set_backups(random.draw_option({1, 2, 2}));
  for (const char* name : {"lan", "wan"}) {
    const std::string& gateway = slice.gateways[spec.attachments_size()]->name;
    proto::AttachmentSpec& attachment = *spec.add_attachments();
    attachment.set_name(name);
    attachment.set_gateway(gateway);
    attachment.mutable_stream()->set_listen(fmt::format("unix:/run/{}-{}", spec.name(), name));
  }
  spec.add_links()->set_from("lan");
  for (size_t count = random.draw_integer(1, 3); count > 0; --count) {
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
  spec.mutable_links()->rbegin()->set_to("wan");
  return spec;
}

void draw_spec_change(Random& random, proto::SliceSpec& spec) {
  proto::VSwitchSpec& vswitch =
      *spec.mutable_vswitches(static_cast<int>(random.draw_index(spec.vswitches_size())));
  if (random.draw_boolean(0.3)) {
    vswitch.mutable_functions(1)->mutable_meter()->set_idle_timeout_s(draw_short_timeout_s(random));
  } else if (vswitch.functions().rbegin()->name() == "optional") {
    vswitch.mutable_functions()->RemoveLast();
  } else {
    add_function(vswitch, "name: 'optional' meter {}");
  }
}

}  // namespace zinnia::simulation

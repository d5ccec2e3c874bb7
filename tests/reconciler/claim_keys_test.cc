#include "reconciler/state/claim_keys.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace zinnia::reconciler::claim_keys_test {
namespace {

std::vector<proto::AttachmentSpec> list_example_specs() {
  std::vector<proto::AttachmentSpec> specs;
  for (const char* name : {"tap0", "tap1"}) {
    specs.emplace_back().mutable_tap()->set_name(name);
  }
  for (const char* listen :
       {"unix:/run/a", "unix:/run/x/../a", "unix:/run/a.1", "unix:/run/a.{gateway}", "unix:/run/1",
        "unix:/run/{gateway}", "unix:/{gateway}/a", "unix:/1/a", "unix:/run/.", "unix:/run/x/..",
        "0.0.0.0:81", "127.0.0.1:81", "127.0.0.1:8{gateway}"}) {
    specs.emplace_back().mutable_stream()->set_listen(listen);
  }
  for (const char* listen : {"", "10.0.0.1", "10.0.0.1:4789", "10.0.0.1:9", "10.0.0.2"}) {
    for (const uint32_t vni : {1, 2}) {
      for (const char* interface : {"", "eth0"}) {
        proto::VxlanAttachment& vxlan = *specs.emplace_back().mutable_vxlan();
        vxlan.set_listen(listen);
        vxlan.set_remote("10.0.1.1");
        vxlan.set_vni(vni);
        vxlan.set_floating_interface(interface);
      }
    }
  }
  specs.push_back(specs.back());
  specs.back().mutable_vxlan()->set_listen("10.0.0.4");
  specs.back().mutable_vxlan()->set_remote("10.0.0.2");
  return specs;
}

// Each form in which `spec` can allow gateway "1" of site "east".
std::vector<proto::AttachmentSpec> list_gateway_variants(const proto::AttachmentSpec& spec) {
  std::vector<proto::AttachmentSpec> variants(3, spec);
  variants[0].set_gateway("1");
  variants[1].add_gateways("1");
  variants[2].set_site("east");
  return variants;
}

proto::Hello make_gateway(const std::string& name) {
  proto::Hello hello;
  hello.set_name(name);
  hello.set_site("east");
  return hello;
}

TEST(ClaimKeys, LookupFindsEveryConflictingClaim) {
  const proto::Hello holder = make_gateway("1");
  int conflict_count = 0;
  const auto check_pair = [&](const AttachmentClaim& claim, const proto::AttachmentSpec& spec) {
    const auto held = parse_claim(localize_spec(spec, holder.name()));
    for (const ClaimScope scope : {ClaimScope::kSite, ClaimScope::kMachine,
                                   ClaimScope::kNetworkNamespace, ClaimScope::kProcess}) {
      const auto conflict = held.ok() ? find_conflict(claim, *held, "owner", scope) : std::nullopt;
      if (!conflict) {
        continue;
      }
      ++conflict_count;
      const std::vector<std::string> keys = list_claim_lookup_keys(
          claim, make_gateway(scope == ClaimScope::kProcess ? "1" : "2"),
          std::vector(scope == ClaimScope::kNetworkNamespace ? 1 : 0, &holder));
      EXPECT_NE(std::ranges::find_first_of(keys, list_claim_index_keys(spec)), keys.end())
          << *conflict << ": " << spec.ShortDebugString();
    }
  };
  for (const proto::AttachmentSpec& requested : list_example_specs()) {
    const auto claim = parse_claim(requested);
    for (const proto::AttachmentSpec& held : list_example_specs()) {
      for (const proto::AttachmentSpec& variant : list_gateway_variants(held)) {
        if (claim.ok()) {
          check_pair(*claim, variant);
        }
      }
    }
  }
  EXPECT_GT(conflict_count, 1000);
}

}  // namespace
}  // namespace zinnia::reconciler::claim_keys_test

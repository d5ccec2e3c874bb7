#include "spec/contract.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "config/yaml_message.h"
#include "spec/slice_defaults.h"
#include "spec/slice_validation.h"

namespace zinnia::contract_test {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

// Attachments a, b and so on, with the given values of `contract`. An empty text omits the key.
proto::SliceSpec make_slice(const std::vector<std::string>& contracts,
                            const std::vector<std::string>& links) {
  std::string text = "name: acme\nattachments:\n";
  for (char name = 'a'; const std::string& contract : contracts) {
    text += fmt::format("  - {{name: {0}, gateway: gw, stream: {{listen: 'unix:/{0}'}}{1}}}\n",
                        name++, contract.empty() ? "" : ", contract: " + contract);
  }
  text += "vswitches: [{name: x, functions: [{meter: {}}]}]\nlinks:\n";
  for (const std::string& link : links) {
    const size_t space = link.find(' ');
    text += fmt::format("  - {{from: {}, to: {}}}\n", link.substr(0, space), link.substr(space));
  }
  proto::SliceSpec slice;
  EXPECT_EQ(parse_yaml_message(text, "f.yaml", slice).status(), absl::OkStatus()) << text;
  apply_defaults(slice);
  return slice;
}

proto::SliceSpec make_chain(const std::string& first, const std::string& second = "") {
  return make_slice({first, second}, {"a x.inside", "x.outside b"});
}

std::string commit_mbit(int rate) { return fmt::format("{{committed_bits_per_s: {}e6}}", rate); }

std::vector<uint64_t> list_link_mbits(const proto::SliceSpec& slice) {
  std::vector<uint64_t> rates;
  for (const proto::Commitment& commitment : compute_link_commitments(slice)) {
    rates.push_back(commitment.bits_per_s() / 1'000'000);
  }
  return rates;
}

std::string get_error(const proto::SliceSpec& slice) {
  return std::string(validate_slice(slice).message());
}

TEST(Contract, OneContractCoversTheWholeChain) {
  EXPECT_THAT(list_link_mbits(make_chain(commit_mbit(70))), ElementsAre(70, 70));
  EXPECT_THAT(list_link_mbits(make_chain("", commit_mbit(70))), ElementsAre(70, 70));
}

TEST(Contract, ALinkGetsTheLesserOfItsTwoSides) {
  EXPECT_THAT(list_link_mbits(make_chain(commit_mbit(70), commit_mbit(30))), ElementsAre(30, 30));
  EXPECT_THAT(list_link_mbits(make_slice({commit_mbit(70), commit_mbit(10), commit_mbit(20)},
                                         {"a x.p", "b x.q", "c x.r"})),
              ElementsAre(30, 10, 20));
}

TEST(Contract, TheLinkOfAnUncommittedAttachmentCarriesTheCommitmentsOfTheOthers) {
  EXPECT_THAT(list_link_mbits(make_slice({commit_mbit(70), commit_mbit(10), "{weight: 2}"},
                                         {"a x.p", "b x.q", "c x.r"})),
              ElementsAre(70, 10, 80));
  EXPECT_THAT(list_link_mbits(make_slice({commit_mbit(70), "", commit_mbit(10), ""},
                                         {"a x.p", "b x.q", "x.r y.r", "c y.p", "d y.q"})),
              ElementsAre(70, 80, 80, 10, 80));
}

TEST(Contract, EachLinkOfACycleGetsAllCommitments) {
  EXPECT_THAT(list_link_mbits(make_slice({commit_mbit(70), commit_mbit(10)},
                                         {"a x.p", "x.q y.q", "x.r y.r", "b y.p"})),
              ElementsAre(10, 80, 80, 10));
}

TEST(Contract, AnOmittedRateIsThatOf512ByteFramesWithinTheLimits) {
  const auto describe_link = [](const std::string& contract) {
    return compute_link_commitments(make_chain(contract)).front().ShortDebugString();
  };
  EXPECT_EQ(describe_link("{committed_bits_per_s: 4096001}"),
            "bits_per_s: 4096001 packets_per_s: 1001 weight: 1");
  EXPECT_EQ(describe_link("{committed_packets_per_s: 1000, weight: 7}"),
            "bits_per_s: 4096000 packets_per_s: 1000 weight: 7");
  EXPECT_EQ(describe_link("{committed_packets_per_s: 1000, peak_bits_per_s: 1e6}"),
            "bits_per_s: 1000000 packets_per_s: 1000 weight: 1");
  EXPECT_EQ(describe_link("{weight: 3}"), "weight: 3");
}

TEST(Contract, ValidationNamesTheFieldAndItsBound) {
  EXPECT_EQ(get_error(make_chain("{committed_bits_per_s: 70e6, peak_bits_per_s: 70e6}")), "");
  for (const auto& [contract, message] : std::vector<std::pair<std::string, std::string>>{
           {"{committed_bits_per_s: 70e6, peak_bits_per_s: 60e6}",
            "attachments[0].contract.committed_bits_per_s: 70000000 is above peak_bits_per_s"},
           {"{committed_bits_per_s: 1e15}", "is above limits.bits_per_s"},
           {"{peak_bits_per_s: 1e15}", "peak_bits_per_s: 1000000000000000 is above limits"},
           {"{committed_packets_per_s: 2e6}", "is above limits.packets_per_s (1000000)"},
           {"{weight: 101}", "weight: 101 is above the maximum (100)"},
           {"{max_delay_ms: -1}", "max_delay_ms: -1 is not from 0 to 60000"}}) {
    EXPECT_THAT(get_error(make_chain(contract)), HasSubstr(message));
  }
  proto::SliceSpec slice = make_chain("");
  slice.mutable_attachments(0)->mutable_contract();
  EXPECT_THAT(get_error(slice), HasSubstr("contract: expected committed_bits_per_s"));
}

TEST(Contract, ShardsAreRefused) {
  proto::SliceSpec slice = make_chain(commit_mbit(1));
  slice.mutable_vswitches(0)->mutable_sharding()->set_min_shards(1);
  slice.mutable_vswitches(0)->mutable_sharding()->set_max_shards(2);
  EXPECT_THAT(get_error(slice), HasSubstr("`sharding` or `all_active` cannot have a contract"));
}

}  // namespace
}  // namespace zinnia::contract_test

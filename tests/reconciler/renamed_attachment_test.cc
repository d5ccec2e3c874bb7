// A TAP attachment is identified by its device.

#include "reconciler/claims_fixture.h"

namespace zinnia::testing::renamed_attachment_test {
namespace {

using ::testing::ElementsAre;

class RenamedAttachmentTest : public ClaimsFixture {
 protected:
  RenamedAttachmentTest() {
    EXPECT_EQ(apply_slice("acme", "gateway: 'gw1'", "tap { name: 'tap0' }"), absl::OkStatus());
    EXPECT_TRUE(wait_for_health(proto::HEALTH_PROTECTED));
    original_ = read_slice();
    spec_ = original_.spec();
  }

  void rename_attachment(const std::string& name) {
    spec_.mutable_attachments(0)->set_name(name);
    spec_.mutable_links(0)->set_from(name);
  }
  void expect_original_ids() {
    create_slice(spec_);
    run_for(10s);
    EXPECT_THAT(read_slice().attachment_ids(),
                ElementsAre(original_.attachment_ids(0), original_.attachment_ids(1)));
    EXPECT_THAT(read_slice().link_ids(), ElementsAre(original_.link_ids(0), original_.link_ids(1)));
    ASSERT_THAT(switches["gw1"].attachments, SizeIs(1));
    EXPECT_EQ(switches["gw1"].attachments.begin()->second.spec().name(),
              spec_.attachments(0).name());
  }

  proto::SliceRecord original_;
  proto::SliceSpec spec_;
};

TEST_F(RenamedAttachmentTest, KeepsItsIdAndItsLink) {
  rename_attachment("renamed");
  expect_original_ids();
}

TEST_F(RenamedAttachmentTest, KeepsThemAfterARestoreOfTheFormerName) {
  const auto backup = store;
  rename_attachment("renamed");
  expect_original_ids();
  store = backup;
  store.generation = 1'800'000'000;
  restart_replicas();
  expect_original_ids();
}

TEST_F(RenamedAttachmentTest, AnotherAttachmentWithTheFormerNameGetsANewId) {
  *spec_.mutable_attachments(1) = spec_.attachments(0);
  spec_.mutable_attachments(1)->mutable_tap()->set_name("tap1");
  spec_.mutable_links(1)->set_to("lan");
  rename_attachment("renamed");
  create_slice(spec_);
  run_for(10s);
  EXPECT_THAT(read_slice().attachment_ids(),
              ElementsAre(original_.attachment_ids(0), Not(original_.attachment_ids(0))));
}

}  // namespace
}  // namespace zinnia::testing::renamed_attachment_test

#include <google/protobuf/text_format.h>

#include "controller/daemon_fixture.h"

namespace zinnia::mapping_log_test {
namespace {

TEST_F(DaemonTest, ALaterTermDoesNotCommitAPageOfTheMappingLog) {
  start_cluster(1);
  deploy_slice("acme");
  for (const char* text :
       {"term: 1 log_position: 20 commit_position: 10 mapping_log {records {outside_port: 1}}",
        "term: 2 log_position: 30 commit_position: 30 mapping_log {}",
        "term: 2 log_position: 30 commit_position: 30 mapping_log {records {outside_port: 2}}"}) {
    proto::QueryReply reply;
    ASSERT_TRUE(google::protobuf::TextFormat::ParseFromString(text, &reply));
    access_switch("s1", [&](FakeSwitch& primary) { primary.add_mapping_reply(reply); });
  }
  const proto::MappingLogPage page = get_value(get_client().read_mapping_log("acme", "a", "", 0));
  ASSERT_EQ(page.records_size(), 1);
  EXPECT_EQ(page.records(0).outside_port(), 2);
}

}  // namespace
}  // namespace zinnia::mapping_log_test

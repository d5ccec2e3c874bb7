#include <absl/strings/str_replace.h>
#include <gmock/gmock.h>

#include "store/backup.h"
#include "store/member_report.h"
#include "store/supervisor.h"
#include "store/test_cluster.h"

namespace zinnia::kv::format_test {
namespace {

using testing::HasSubstr;

template <typename T>
std::string get_error(const absl::StatusOr<T>& result) {
  return std::string(result.status().message());
}

TEST(ClusterFlagTest, ParsesMembersAndDerivesTheSupervisorPort) {
  const auto members = parse_cluster("c1=10.0.0.1:2380, c2=host2:2380:9000");
  ASSERT_TRUE(members.ok());
  EXPECT_EQ(members->at(0).supervisor_address, (HostPort{"10.0.0.1", 2381}));
  EXPECT_EQ(members->at(1).peer_address, (HostPort{"host2", 2380}));
  EXPECT_EQ(members->at(1).supervisor_address, (HostPort{"host2", 9000}));
}

TEST(ClusterFlagTest, RefusesMalformedAndRepeatedValues) {
  for (const char* text : {"", "c1", "=h:1", "c1=h", "c1=h:0", "c1=h:65535", "c1=h:1:2:3"}) {
    EXPECT_FALSE(parse_cluster(text).ok()) << text;
  }
  EXPECT_THAT(get_error(parse_cluster("c1=h:1,c1=h:5")), HasSubstr("'c1' twice"));
  EXPECT_THAT(get_error(parse_cluster("c1=h:1,c2=h:2")), HasSubstr("'h:2' twice"));
}

TEST(BackupTest, KeepsBinaryEntriesAndDetectsDamage) {
  const std::string value("\0\xff\n", 3);
  const std::string file =
      encode_backup({7, 9, {{"abc", value}, {"zinnia-store/generation", "7"}}});
  const auto snapshot = decode_backup("\xEF\xBB\xBF" + absl::StrReplaceAll(file, {{"\n", "\r\n"}}));
  ASSERT_TRUE(snapshot.ok());
  EXPECT_EQ(snapshot->generation, 7);
  EXPECT_EQ(get_contents(*snapshot), (Contents{{"abc", value}}));

  EXPECT_THAT(get_error(decode_backup(file.substr(0, file.size() / 2))), HasSubstr("truncated"));
  EXPECT_THAT(get_error(decode_backup(absl::StrReplaceAll(file, {{"YWJj", "YWJk"}}))),
              HasSubstr("checksum"));
  EXPECT_THAT(get_error(decode_backup(absl::StrReplaceAll(file, {{"version\":1", "version\":2"}}))),
              HasSubstr("version 2"));
}

TEST(MemberReportTest, RefusesAnIdentityWithAChangedGeneration) {
  auto json = encode_identity({.generation = 4, .id = 77});
  EXPECT_TRUE(decode_identity(json));
  json["generation"] = 5;
  EXPECT_FALSE(decode_identity(json));
}

TEST(MemberReportTest, RefusesOtherVersionsAndMissingFields) {
  Json json = encode_report({.name = "c1", .attempt_id = UINT64_MAX});
  EXPECT_EQ(decode_report(Json::parse(json.dump()))->attempt_id, UINT64_MAX);
  json["version"] = 2;
  EXPECT_FALSE(decode_report(json));
  EXPECT_FALSE(decode_report({{"version", 1}}));
}

}  // namespace
}  // namespace zinnia::kv::format_test

#include "store/write_ahead_log.h"

#include <gmock/gmock.h>

#include <fstream>

#include "store/test_cluster.h"

namespace zinnia::kv::write_ahead_log_test {
namespace {

namespace fs = std::filesystem;

constexpr size_t kSectorSize = 512;

// Edits the log that a real etcd has written.
class WriteAheadLogTest : public ClusterTest {
 protected:
  void create_log(const std::string& last_value) {
    start_cluster(1);
    write_value(0, "test/a", "1");
    write_value(0, "test/last", last_value);
    crash_members({0});
    for (const auto& entry : fs::recursive_directory_iterator(directory)) {
      if (entry.path().extension() == ".wal") {
        segment = entry.path();
      }
    }
    contents.resize(1 << 16);
    std::ifstream(segment).read(contents.data(), std::ssize(contents));
    contents.resize(contents.find_last_not_of('\0') + 1);
    ASSERT_EQ(read_summary().corruption, "");
  }

  void write_contents(const std::string& bytes) const { std::fstream(segment) << bytes; }
  LogSummary read_summary() const { return read_log_summary(segment.parent_path() / "../.."); }

  fs::path segment;
  std::string contents;
};

TEST_F(WriteAheadLogTest, NoFlippedBitInTheLastRecordsShortensTheLog) {
  create_log("1");
  const LogPosition position = read_summary().position;
  size_t corruption_count = 0;
  const size_t first_offset = contents.find("test/a");
  for (size_t bit = first_offset * 8; bit < contents.size() * 8; ++bit) {
    std::string bytes = contents;
    bytes[bit / 8] = static_cast<char>(bytes[bit / 8] ^ (1 << bit % 8));
    write_contents(bytes);
    const LogSummary summary = read_summary();
    ASSERT_GE(summary.position, position) << "bit " << bit;
    ASSERT_TRUE(summary.position == position || !summary.corruption.empty()) << "bit " << bit;
    corruption_count += summary.corruption.empty() ? 0 : 1;
  }
  // Only the padding between records has no meaning.
  EXPECT_GT(corruption_count, (contents.size() - first_offset) * 6);
}

TEST_F(WriteAheadLogTest, EndsAtATornTailInAnySector) {
  create_log(std::string(4 * kSectorSize, 'x'));
  const LogPosition position = read_summary().position;
  for (size_t size = kSectorSize; size < contents.rfind("xxxx"); size += kSectorSize) {
    write_contents(contents.substr(0, size) + std::string(contents.size() - size, '\0'));
    EXPECT_EQ(read_summary().corruption, "") << size;
    EXPECT_LT(read_summary().position, position);
  }
  start_members({0});
  EXPECT_EQ(read_contents(0), (Contents{{"test/a", "1"}}));
}

TEST_F(WriteAheadLogTest, RefusesAZeroedSectorATruncatedFileAndAMissingFile) {
  create_log(std::string(4 * kSectorSize, 'x'));
  const size_t offset = (contents.find("xxxx") / kSectorSize + 1) * kSectorSize;
  write_contents(std::string(contents).replace(offset, kSectorSize, kSectorSize, '\0'));
  EXPECT_THAT(read_summary().corruption, testing::HasSubstr("is corrupted at offset"));
  fs::resize_file(segment, offset);
  EXPECT_THAT(read_summary().corruption, testing::HasSubstr("is truncated"));
  fs::remove(segment);
  EXPECT_THAT(read_summary().corruption, testing::HasSubstr("holds no record"));
}

}  // namespace
}  // namespace zinnia::kv::write_ahead_log_test

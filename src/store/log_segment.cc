#include "store/log_segment.h"

#include <fmt/format.h>

#include <fstream>
#include <optional>
#include <set>

namespace zinnia::kv {
namespace {

namespace fs = std::filesystem;
using proto::etcd::Record;

constexpr char kLogDirectory[] = "member/wal";
// A record is preceded by 8 bytes: its size in the low 56 bits, and above them a flag and the size
// of the padding to a multiple of 8.
constexpr size_t kHeaderSize = 8;
constexpr int kPaddingShift = 56;
constexpr uint64_t kPaddingFlag = 0x80;
constexpr uint64_t kMaxRecordSize = 64 << 20;
// The encoded type, checksum and data size.
constexpr size_t kMaxRecordOverhead = 13;
constexpr size_t kSectorSize = 512;
constexpr size_t kReadSize = 64 << 10;
// etcd fills a new segment with this many zeros.
constexpr size_t kPreallocatedSize = 64'000'000;

uint64_t encode_header(uint64_t size) {
  const uint64_t padding = -size % 8;
  return size | (padding != 0 ? (kPaddingFlag | padding) << kPaddingShift : 0);
}

// Returns the state whose checksum() is `checksum`. Boost takes the remainder in reverse bit order.
Crc32c resume_checksum(uint32_t checksum) {
  uint32_t remainder = 0;
  for (int bit = 0; bit < 32; ++bit) {
    remainder = remainder << 1 | (~checksum >> bit & 1);
  }
  return Crc32c(remainder);
}

// Returns the file without its trailing zeros, which usually are most of it.
std::string read_segment(const fs::path& segment) {
  const std::string zeros(kReadSize, '\0');
  std::string block = zeros;
  std::string contents;
  size_t file_size = 0;
  std::ifstream input(segment, std::ios::binary);
  while (input) {
    block.resize(input.read(block.data(), kReadSize).gcount());
    if (!zeros.starts_with(block)) {
      contents.resize(file_size);
      contents += block;
    }
    file_size += block.size();
  }
  if (input.bad() || file_size < kPreallocatedSize) {
    throw std::runtime_error(segment.string() + " is truncated or unreadable");
  }
  contents.resize(contents.find_last_not_of('\0') + 1);
  return contents;
}

// `previous_checksum` is absent before the first record of the log.
void visit_segment(const fs::path& segment, bool is_last_segment,
                   std::optional<uint32_t>& previous_checksum, const RecordHandlers& handlers) {
  std::string contents = read_segment(segment);
  const size_t nonzero_size = contents.size();
  // A disk writes whole sectors, so these bytes were written.
  contents.append(-nonzero_size % kSectorSize, '\0');
  for (size_t offset = 0; offset < nonzero_size;) {
    const auto describe_corruption = [&] {
      return fmt::format("{} is corrupted at offset {}", segment.string(), offset);
    };
    uint64_t header = 0;
    contents.copy(reinterpret_cast<char*>(&header), kHeaderSize, offset);
    const uint64_t size = header & ((uint64_t{1} << kPaddingShift) - 1);
    if (size == 0 || size > kMaxRecordSize || header != encode_header(size)) {
      throw std::runtime_error(describe_corruption());
    }
    std::string bytes = contents.substr(offset + kHeaderSize, size);
    const size_t written_size = bytes.size();
    bytes.resize(size);
    // A corrupted size can also reach into the unwritten sectors, but it then disagrees with the
    // size of the data inside the record.
    Record record;
    const bool is_framed =
        record.ParseFromString(bytes) && size <= record.data().size() + kMaxRecordOverhead;
    Crc32c crc = resume_checksum(previous_checksum.value_or(record.checksum()));
    crc.process_bytes(record.data().data(), record.data().size());
    if (is_framed && crc.checksum() == record.checksum()) {
      handlers.on_record(segment, record);
    } else if (is_last_segment && written_size < size &&
               (is_framed || written_size < kMaxRecordOverhead)) {
      return;
    } else if (is_framed) {
      handlers.on_corrupted_record(describe_corruption());
      crc = resume_checksum(record.checksum());
    } else {
      throw std::runtime_error(describe_corruption());
    }
    previous_checksum = crc.checksum();
    offset += kHeaderSize + size + (-size % 8);
  }
}

std::set<fs::path> list_segments(const fs::path& data_directory) {
  std::set<fs::path> segments;
  for (const fs::directory_entry& entry : fs::directory_iterator(data_directory / kLogDirectory)) {
    if (entry.path().extension() == ".wal") {
      segments.insert(entry.path());
    }
  }
  return segments;
}

}  // namespace

uint64_t read_last_segment_index(const fs::path& data_directory) {
  const std::set<fs::path> segments = list_segments(data_directory);
  // The name is SEQUENCE-INDEX.wal, in hexadecimal.
  const std::string name = segments.empty() ? "" : segments.rbegin()->stem();
  return std::strtoull(name.substr(name.find('-') + 1).c_str(), nullptr, 16);
}

void visit_records(const fs::path& data_directory, const RecordHandlers& handlers) {
  const std::set<fs::path> segments = list_segments(data_directory);
  std::optional<uint32_t> previous_checksum;
  for (const fs::path& segment : segments) {
    visit_segment(segment, segment == *segments.rbegin(), previous_checksum, handlers);
  }
  if (!previous_checksum) {
    throw std::runtime_error((data_directory / kLogDirectory).string() + " holds no record");
  }
}

void write_record(std::ostream& output, Crc32c& crc, Record& record) {
  crc.process_bytes(record.data().data(), record.data().size());
  record.set_checksum(crc.checksum());
  std::string bytes = record.SerializeAsString();
  const uint64_t header = encode_header(bytes.size());
  bytes.append(-bytes.size() % 8, '\0');
  output.write(reinterpret_cast<const char*>(&header), kHeaderSize) << bytes;
}

}  // namespace zinnia::kv

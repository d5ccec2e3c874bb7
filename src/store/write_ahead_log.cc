#include "store/write_ahead_log.h"

#include <algorithm>
#include <boost/crc.hpp>
#include <fstream>
#include <functional>
#include <set>
#include <vector>

#include "zinnia/etcd_log.pb.h"

namespace zinnia::kv {
namespace {

namespace fs = std::filesystem;
using proto::etcd::Record;
using Crc32c = boost::crc_optimal<32, 0x1EDC6F41, 0xFFFFFFFF, 0xFFFFFFFF, true, true>;

// A record is preceded by 8 bytes: its size in the low 56 bits, and above them a flag and the size
// of the padding to a multiple of 8.
constexpr int kPaddingShift = 56;
constexpr uint64_t kPaddingFlag = 0x80;
constexpr uint64_t kMaxRecordSize = 64 << 20;

// Returns the state whose checksum() is `checksum`. Boost takes the remainder in reverse bit order.
Crc32c resume_checksum(uint32_t checksum) {
  uint32_t remainder = 0;
  for (int bit = 0; bit < 32; ++bit) {
    remainder = remainder << 1 | (~checksum >> bit & 1);
  }
  return Crc32c(remainder);
}

std::set<fs::path> list_segments(const fs::path& data_directory) {
  std::set<fs::path> segments;
  const fs::path directory = data_directory / "member/wal";
  if (fs::exists(directory)) {
    for (const fs::directory_entry& entry : fs::directory_iterator(directory)) {
      if (entry.path().extension() == ".wal") {
        segments.insert(entry.path());
      }
    }
  }
  return segments;
}

void visit_records(const fs::path& data_directory,
                   const std::function<void(const fs::path&, Record&)>& visit) {
  Crc32c crc;
  for (const fs::path& segment : list_segments(data_directory)) {
    std::ifstream input;
    input.exceptions(std::ios::failbit);
    input.open(segment, std::ios::binary);
    input.exceptions(std::ios::badbit);
    uint64_t header = 0;
    // A segment is preallocated with zeros.
    while (input.read(reinterpret_cast<char*>(&header), sizeof(header)) && header != 0) {
      const uint64_t size = header & ((uint64_t{1} << kPaddingShift) - 1);
      std::string bytes(std::min(size, kMaxRecordSize), '\0');
      Record record;
      if (!input.read(bytes.data(), static_cast<std::streamsize>(bytes.size())) ||
          !record.ParseFromString(bytes)) {
        return;
      }
      input.ignore(static_cast<std::streamsize>(header >> kPaddingShift & 7));
      if (record.type() == Record::TYPE_CHECKSUM) {
        crc = resume_checksum(record.checksum());
      }
      crc.process_bytes(record.data().data(), record.data().size());
      if (crc.checksum() != record.checksum()) {
        return;
      }
      visit(segment, record);
    }
  }
}

template <typename Message>
Message parse_data(const Record& record) {
  Message message;
  message.ParseFromString(record.data());
  return message;
}

class LogSummary {
 public:
  void add_record(const Record& record) {
    if (record.type() == Record::TYPE_ENTRY) {
      // An entry replaces all earlier ones with an equal or higher index.
      const auto entry = parse_data<proto::etcd::Entry>(record);
      last_entry_ = {entry.term(), entry.index()};
    } else if (record.type() == Record::TYPE_HARD_STATE) {
      state_ = parse_data<proto::etcd::HardState>(record);
    } else if (record.type() == Record::TYPE_SNAPSHOT) {
      const auto snapshot = parse_data<proto::etcd::Snapshot>(record);
      snapshots_.push_back({snapshot.term(), snapshot.index()});
    }
  }

  LogPosition get_position() const {
    LogPosition position = last_entry_;
    for (const LogPosition& snapshot : snapshots_) {
      // etcd ignores a snapshot above the commit index, because its installation did not finish.
      if (snapshot.index <= state_.commit_index()) {
        position = std::max(position, snapshot);
      }
    }
    return position;
  }

  proto::etcd::HardState build_committed_state() const {
    proto::etcd::HardState state;
    state.set_term(std::max(state_.term(), get_position().term));
    state.set_commit_index(get_position().index);
    return state;
  }

 private:
  LogPosition last_entry_;
  proto::etcd::HardState state_;
  std::vector<LogPosition> snapshots_;
};

void write_record(std::ostream& output, Crc32c& crc, Record& record) {
  crc.process_bytes(record.data().data(), record.data().size());
  record.set_checksum(crc.checksum());
  std::string bytes = record.SerializeAsString();
  const uint64_t padding = -bytes.size() % 8;
  const uint64_t header =
      bytes.size() | (padding != 0 ? (kPaddingFlag | padding) << kPaddingShift : 0);
  bytes.append(padding, '\0');
  output.write(reinterpret_cast<const char*>(&header), sizeof(header)) << bytes;
}

}  // namespace

LogPosition read_log_position(const fs::path& data_directory) {
  LogSummary summary;
  visit_records(data_directory,
                [&](const fs::path&, Record& record) { summary.add_record(record); });
  return summary.get_position();
}

void copy_for_export(const fs::path& source, const fs::path& destination, uint64_t new_id) {
  fs::create_directories(destination / "member/wal");
  fs::copy(source / "member/snap", destination / "member/snap");
  proto::etcd::Metadata metadata;
  metadata.set_member_id(new_id);
  metadata.set_cluster_id(new_id);

  LogSummary summary;
  Crc32c crc;
  std::ofstream output;
  output.exceptions(std::ios::failbit | std::ios::badbit);
  fs::path open_segment;
  visit_records(source, [&](const fs::path& segment, Record& record) {
    if (segment != open_segment) {
      if (output.is_open()) {
        output.close();
      }
      output.open(destination / "member/wal" / segment.filename(), std::ios::binary);
      open_segment = segment;
    }
    summary.add_record(record);
    if (record.type() == Record::TYPE_METADATA) {
      record.set_data(metadata.SerializeAsString());
    }
    write_record(output, crc, record);
  });
  Record state;
  state.set_type(Record::TYPE_HARD_STATE);
  state.set_data(summary.build_committed_state().SerializeAsString());
  write_record(output, crc, state);
  output.close();
}

}  // namespace zinnia::kv

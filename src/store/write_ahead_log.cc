#include "store/write_ahead_log.h"

#include <fmt/format.h>

#include <algorithm>
#include <fstream>

#include "store/etcd_json.h"
#include "store/log_segment.h"

namespace zinnia::kv {
namespace {

namespace fs = std::filesystem;
using proto::etcd::Record;

constexpr LogPosition kUnknownPosition = {UINT64_MAX, UINT64_MAX};

template <typename Message>
Message parse_data(const std::string& data) {
  Message message;
  message.ParseFromString(data);
  return message;
}

[[noreturn]] void throw_corruption(const std::string& description) {
  throw std::runtime_error(description);
}

// A serialized PutRequest starts with the key as field 1, followed by the value as field 2.
bool has_generation_write(const std::string& entry) {
  static const std::string kPutRequestPrefix =
      fmt::format("\x0a{:c}{}\x12", kGenerationKey.size(), kGenerationKey);
  return entry.find(kPutRequestPrefix) != std::string::npos;
}

// No checksum covers a record's type, so this also checks that the records form a valid Raft log.
class LogScanner {
 public:
  void add_record(const fs::path& segment, const Record& record) {
    bool is_valid =
        Record::Type_IsValid(record.type()) && record.type() != Record::TYPE_UNSPECIFIED;
    if (record.type() == Record::TYPE_ENTRY) {
      is_valid = add_entry(parse_data<proto::etcd::Entry>(record.data()));
      summary_.has_generation_write =
          summary_.has_generation_write || has_generation_write(record.data());
    } else if (record.type() == Record::TYPE_HARD_STATE) {
      is_valid = set_commit_index(parse_data<proto::etcd::HardState>(record.data()).commit_index());
    } else if (record.type() == Record::TYPE_SNAPSHOT) {
      const auto snapshot = parse_data<proto::etcd::Snapshot>(record.data());
      snapshot_ = std::max(snapshot_, {snapshot.term(), snapshot.index()});
    }
    if (!is_valid) {
      add_corruption(
          fmt::format("{} is corrupted after entry {}", segment.string(), summary_.position.index));
    }
  }

  void add_corruption(const std::string& description) {
    is_position_known_ = false;
    if (summary_.corruption.empty()) {
      summary_.corruption = description;
    }
  }

  LogSummary get_summary() const {
    LogSummary summary = summary_;
    summary.position = is_position_known_ ? summary.position : kUnknownPosition;
    return summary;
  }

 private:
  bool add_entry(const proto::etcd::Entry& entry) {
    // A hard state that is read as an entry has a member ID or zero as its term.
    if (entry.term() == 0 || entry.term() > UINT32_MAX || entry.index() < summary_.first_index) {
      return false;
    }
    if (entry.index() > summary_.position.index + 1) {
      // etcd deletes old segments, so the first entry may have any index.
      if (summary_.position.index != 0 && summary_.corruption.empty()) {
        return false;
      }
      summary_.first_index = entry.index();
    }
    // An entry replaces all earlier ones with an equal or higher index.
    terms_.resize(entry.index() - summary_.first_index);
    terms_.push_back(entry.term());
    summary_.position = {entry.term(), entry.index()};
    is_position_known_ = true;
    return true;
  }

  bool set_commit_index(uint64_t index) {
    summary_.commit_index = index;
    // A leader's snapshot replaces the log, but only once the commit index has reached it.
    if (snapshot_.index >= summary_.first_index && snapshot_.index <= index &&
        (snapshot_.index > summary_.position.index ||
         terms_.at(snapshot_.index - summary_.first_index) != snapshot_.term)) {
      terms_.clear();
      summary_.first_index = snapshot_.index + 1;
      summary_.position = snapshot_;
    }
    // A segment starts with a hard state, which may refer to the entries of deleted segments.
    return index <= summary_.position.index || summary_.position.index == 0;
  }

  LogSummary summary_;
  std::vector<uint64_t> terms_;  // of the entries from `first_index` on
  LogPosition snapshot_;
  bool is_position_known_ = true;
};

}  // namespace

LogSummary read_log_summary(const fs::path& data_directory) {
  LogScanner scanner;
  try {
    visit_records(data_directory, {std::bind_front(&LogScanner::add_record, &scanner),
                                   std::bind_front(&LogScanner::add_corruption, &scanner)});
  } catch (const std::runtime_error& error) {
    scanner.add_corruption(error.what());
  }
  return scanner.get_summary();
}

std::optional<LogTail> read_log_tail(const fs::path& data_directory, uint64_t index,
                                     size_t max_bytes) {
  LogScanner scanner;
  LogTail tail;
  const auto add_record = [&](const fs::path& segment, const Record& record) {
    scanner.add_record(segment, record);
    const uint64_t last_index = scanner.get_summary().position.index;
    if (record.type() == Record::TYPE_ENTRY && last_index > index) {
      tail.resize(std::min<uint64_t>(tail.size(), last_index - index - 1));
      tail.push_back(record.data());
    }
  };
  visit_records(data_directory, {add_record, throw_corruption});
  size_t byte_count = 0;
  for (const std::string& entry : tail) {
    byte_count += entry.size();
  }
  if (scanner.get_summary().first_index > index + 1 || byte_count > max_bytes) {
    return std::nullopt;
  }
  return tail;
}

void copy_for_export(const fs::path& source, const LogTail& tail, const fs::path& destination,
                     uint64_t new_id) {
  const LogSummary summary = read_log_summary(source);
  if (!summary.corruption.empty()) {
    throw_corruption(summary.corruption);
  }
  const bool needs_database = summary.first_index > 1;
  fs::create_directories(destination / "member/wal");
  if (needs_database) {
    fs::copy(source / "member/snap", destination / "member/snap");
  }
  proto::etcd::Metadata metadata;
  metadata.set_member_id(new_id);
  metadata.set_cluster_id(new_id);

  Crc32c crc;
  std::ofstream output;
  output.exceptions(std::ios::failbit | std::ios::badbit);
  fs::path open_segment;
  const auto copy_record = [&](const fs::path& segment, Record& record) {
    if (segment != open_segment) {
      if (output.is_open()) {
        output.close();
      }
      output.open(destination / "member/wal" / segment.filename(), std::ios::binary);
      open_segment = segment;
    }
    if (record.type() == Record::TYPE_METADATA) {
      record.set_data(metadata.SerializeAsString());
    }
    if (needs_database || record.type() != Record::TYPE_SNAPSHOT ||
        parse_data<proto::etcd::Snapshot>(record.data()).index() == 0) {
      write_record(output, crc, record);
    }
  };
  visit_records(source, {copy_record, throw_corruption});

  const auto append_record = [&](Record::Type type, const std::string& data) {
    Record record;
    record.set_type(type);
    record.set_data(data);
    write_record(output, crc, record);
  };
  LogPosition position = summary.position;
  for (const std::string& data : tail) {
    append_record(Record::TYPE_ENTRY, data);
    const auto entry = parse_data<proto::etcd::Entry>(data);
    position = {entry.term(), entry.index()};
  }
  proto::etcd::HardState state;
  state.set_term(position.term);
  state.set_commit_index(position.index);
  append_record(Record::TYPE_HARD_STATE, state.SerializeAsString());
  output.close();
}

}  // namespace zinnia::kv

#pragma once

#include <boost/crc.hpp>
#include <filesystem>
#include <functional>
#include <ostream>

#include "zinnia/etcd_log.pb.h"

// The framing and the checksums of the files of etcd's write-ahead log. I/O errors throw.
namespace zinnia::kv {

using Crc32c = boost::crc_optimal<32, 0x1EDC6F41, 0xFFFFFFFF, 0xFFFFFFFF, true, true>;

struct RecordHandlers {
  std::function<void(const std::filesystem::path& segment, proto::etcd::Record&)> on_record;
  // Replaces on_record for a record with a wrong checksum.
  std::function<void(const std::string& description)> on_corrupted_record;
};

// Reads every record except a torn tail, the unfinished write of a crash. Throws if the end of the
// log cannot be found, because a segment is missing or truncated or a record's size is corrupted.
void visit_records(const std::filesystem::path& data_directory, const RecordHandlers& handlers);

// The index of the first entry of the last segment. Zero until the first segment is full.
uint64_t read_last_segment_index(const std::filesystem::path& data_directory);

// Sets the record's checksum from `crc`, which covers all previous records.
void write_record(std::ostream& output, Crc32c& crc, proto::etcd::Record& record);

}  // namespace zinnia::kv

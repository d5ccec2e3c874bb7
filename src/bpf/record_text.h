// The text form of a program's keys, values and constants: a single value for a scalar, and
// otherwise FIELD=VALUE pairs between spaces. Each `layout` is valid, and has the size of `record`.
#pragma once

#include <absl/status/status.h>

#include <string>
#include <string_view>

#include "base/bytes.h"
#include "bpf/module.h"

namespace zinnia::bpf {

// A __be32 is shown as an IPv4 address, 16 bytes as an IPv6 address, and other bytes as 00:ff.
std::string format_field(const Layout::Field& field, Bytes record);
std::string format_record(const Layout& layout, Bytes record);

// Reads that form, and also numbers with 0x. Leaves the omitted fields as they are.
absl::Status parse_record(const Layout& layout, std::string_view text, MutableBytes record);

// For a field that is not FORMAT_BYTES. Does not extend the sign.
uint64_t read_integer(const Layout::Field& field, Bytes record);

}  // namespace zinnia::bpf

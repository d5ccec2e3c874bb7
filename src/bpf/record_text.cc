#include "bpf/record_text.h"

#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <optional>

#include "base/suggestion.h"
#include "packet/ip_address.h"

namespace zinnia::bpf {
namespace {

using Field = Layout::Field;

bool is_ip_address(const Field& field) {
  return field.format() == Field::FORMAT_BIG_ENDIAN
             ? field.size() == 4
             : field.format() == Field::FORMAT_BYTES && field.size() == 16;
}

std::optional<uint64_t> parse_digits(std::string_view text, int base) {
  uint64_t value = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value, base);
  return error == std::errc() && end == text.end() ? std::optional(value) : std::nullopt;
}

// These two return no bytes if `text` has another form.
ByteVector parse_integer(const Field& field, std::string_view text) {
  const bool is_signed = field.format() == Field::FORMAT_SIGNED;
  const bool is_negative = is_signed && text.starts_with('-');
  text.remove_prefix(is_negative ? 1 : 0);
  const std::optional<uint64_t> magnitude =
      text.starts_with("0x") ? parse_digits(text.substr(2), 16) : parse_digits(text, 10);
  const uint64_t max_value = UINT64_MAX >> (64 - 8 * field.size() + (is_signed ? 1 : 0));
  if (!magnitude || *magnitude > max_value + (is_negative ? 1 : 0)) {
    return {};
  }
  ByteVector bytes;
  append_object(bytes, is_negative ? -*magnitude : *magnitude);
  bytes.resize(field.size());
  if (field.format() == Field::FORMAT_BIG_ENDIAN) {
    std::ranges::reverse(bytes);
  }
  return bytes;
}

ByteVector parse_hex_bytes(const std::string& text) {
  ByteVector bytes;
  for (const std::string& digits : std::vector<std::string>(absl::StrSplit(text, ':'))) {
    const std::optional<uint64_t> value = parse_digits(digits, 16);
    if (digits.size() != 2 || !value) {
      return {};
    }
    bytes.push_back(*value);
  }
  return bytes;
}

absl::Status parse_field(const Field& field, const std::string& text, MutableBytes record) {
  const bool has_bytes = field.format() == Field::FORMAT_BYTES;
  ByteVector bytes = has_bytes ? parse_hex_bytes(text) : parse_integer(field, text);
  if (bytes.size() != field.size() && text.find('/') == std::string::npos) {
    // A program may declare an address as any type of its size. It gets the network byte order.
    bytes = parse_interface_address(text).value_or(InterfaceAddress{}).bytes;
  }
  if (bytes.size() != field.size()) {
    return absl::InvalidArgumentError(fmt::format(
        "{}{}{:?} is not {} of {} bytes", field.name(), field.name().empty() ? "" : ": ", text,
        has_bytes ? "an address or a list such as 00:ff" : "a number or an address", field.size()));
  }
  std::ranges::copy(bytes, record.subspan(field.offset()).begin());
  return absl::OkStatus();
}

}  // namespace

uint64_t read_integer(const Layout::Field& field, Bytes record) {
  uint64_t value = 0;
  std::memcpy(&value, &record[field.offset()], field.size());
  return field.format() == Field::FORMAT_BIG_ENDIAN
             ? __builtin_bswap64(value) >> (64 - 8 * field.size())
             : value;
}

std::string format_field(const Layout::Field& field, Bytes record) {
  const Bytes bytes = record.subspan(field.offset(), field.size());
  if (is_ip_address(field)) {
    return format_ip_address(bytes);
  }
  if (field.format() == Field::FORMAT_BYTES) {
    return fmt::format("{:02x}", fmt::join(bytes, ":"));
  }
  const uint64_t value = read_integer(field, record);
  const uint32_t shift = 64 - 8 * field.size();
  return field.format() == Field::FORMAT_SIGNED
             ? std::to_string(static_cast<int64_t>(value << shift) >> shift)
             : std::to_string(value);
}

std::string format_record(const Layout& layout, Bytes record) {
  std::string text;
  for (const Field& field : layout.fields()) {
    text += fmt::format("{}{}{}{}", text.empty() ? "" : " ", field.name(),
                        field.name().empty() ? "" : "=", format_field(field, record));
  }
  return text;
}

absl::Status parse_record(const Layout& layout, std::string_view text, MutableBytes record) {
  const std::vector<std::string> items = absl::StrSplit(std::string(text), ' ', absl::SkipEmpty());
  if (layout.fields_size() == 1 && !items.empty() && text.find('=') == std::string_view::npos) {
    return parse_field(layout.fields(0), std::string(text), record);
  }
  for (const std::string& item : items) {
    const size_t separator = item.find('=');
    if (separator == std::string::npos) {
      return absl::InvalidArgumentError(fmt::format("expected FIELD=VALUE, got {:?}", item));
    }
    const std::string name = item.substr(0, separator);
    const auto field = std::ranges::find(layout.fields(), name, &Field::name);
    if (field == layout.fields().end()) {
      std::vector<std::string> names;
      std::ranges::transform(layout.fields(), std::back_inserter(names), &Field::name);
      return absl::InvalidArgumentError(
          fmt::format("unknown field {:?}; {}", name, suggest_name(name, names)));
    }
    if (absl::Status status = parse_field(*field, item.substr(separator + 1), record);
        !status.ok()) {
      return status;
    }
  }
  return absl::OkStatus();
}

}  // namespace zinnia::bpf

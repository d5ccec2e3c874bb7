#include "cli/console.h"

#include <fmt/core.h>

#include <algorithm>
#include <cerrno>

#include "base/clock.h"
#include "base/escape.h"
#include "base/time.h"
#include "config/json_message.h"
#include "config/yaml_message.h"

namespace zinnia::cli {
namespace {

constexpr size_t kColumnGap = 3;

size_t count_code_points(std::string_view text) {
  return std::ranges::count_if(text, [](char byte) { return (byte & 0xc0) != 0x80; });
}

}  // namespace

bool Console::print_if_structured(const google::protobuf::Message& message) {
  if (format_ == OutputFormat::kTable) {
    return false;
  }
  clear_progress();
  // Both formats have their own escapes for control characters.
  output_ << (format_ == OutputFormat::kJson ? format_json_message(message, JsonLayout::kIndented)
                                             : format_yaml_message(message));
  return true;
}

void Console::print_text(std::string_view text, std::string_view indent) {
  while (!text.empty()) {
    const std::string_view line = text.substr(0, text.find('\n'));
    print_line(fmt::format("{}{}", indent, line));
    text.remove_prefix(std::min(text.size(), line.size() + 1));
  }
}

void Console::print_line(std::string_view line) {
  clear_progress();
  output_ << escape_control_characters(line) << '\n';
}

void Console::print_table(const std::vector<Row>& rows, std::string_view indent) {
  const auto format_cell = [](const std::string& cell) {
    return cell.empty() ? "-" : escape_control_characters(cell);
  };
  std::vector<size_t> widths;
  for (const Row& row : rows) {
    widths.resize(std::max(widths.size(), row.size()));
    for (size_t column = 0; column < row.size(); ++column) {
      widths[column] = std::max(widths[column], count_code_points(format_cell(row[column])));
    }
  }
  clear_progress();
  for (const Row& row : rows) {
    std::string line(indent);
    for (size_t column = 0; column < row.size(); ++column) {
      const std::string cell = format_cell(row[column]);
      line += cell;
      if (column + 1 < row.size()) {
        line.append(widths[column] - count_code_points(cell) + kColumnGap, ' ');
      }
    }
    output_ << line << '\n';
  }
}

void Console::print_section(std::string_view title, const std::vector<Row>& rows) {
  if (rows.size() > 1) {
    print_line("");
    print_line(fmt::format("{}:", title));
    print_table(rows, "  ");
  }
}

void Console::print_note(std::string_view line) {
  clear_progress();
  output_.flush();
  error_output_ << escape_control_characters(line) + "\n";
}

void Console::show_progress(std::string_view phase, std::string_view line) {
  const auto now = read_clock();
  if (is_terminal_) {
    output_.flush();
    // Automatic wrapping is off while the line is written, so that it occupies a single row.
    error_output_ << "\r\x1b[K\x1b[?7l" + escape_control_characters(line) + "\x1b[?7h";
    is_progress_visible_ = true;
  } else if (phase != progress_phase_ || (line != progress_line_ && now - progress_time_ >= 1s)) {
    print_note(line);
    progress_phase_ = phase;
    progress_line_ = line;
    progress_time_ = now;
  }
}

void Console::print_record(const google::protobuf::Message& message, std::string_view line) {
  clear_progress();
  if (format_ == OutputFormat::kJson) {
    output_ << format_json_message(message) << '\n';
  } else if (format_ == OutputFormat::kYaml) {
    output_ << "---\n" << format_yaml_message(message);
  } else {
    print_line(line);
  }
}

absl::Status Console::flush_output() {
  clear_progress();
  // A reader that stops early, as in `zinnia flows acme | head`, is not an error.
  if (output_.flush() || errno == EPIPE) {
    return absl::OkStatus();
  }
  return absl::InternalError("cannot write to standard output");
}

void Console::clear_progress() {
  if (is_progress_visible_) {
    error_output_ << "\r\x1b[K";
    is_progress_visible_ = false;
  }
}

}  // namespace zinnia::cli

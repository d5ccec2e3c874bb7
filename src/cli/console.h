#pragma once

#include <absl/status/statusor.h>
#include <google/protobuf/message.h>

#include <ostream>
#include <string>
#include <string_view>
#include <vector>

#include "base/time.h"

namespace zinnia::cli {

enum class OutputFormat { kTable, kJson, kYaml };

using Row = std::vector<std::string>;

// All output of `zinnia`. Results go to `output`; progress, notes and errors go to `error_output`.
// Every method escapes control characters.
class Console {
 public:
  Console(std::ostream& output, std::ostream& error_output, bool is_error_output_terminal)
      : output_(output), error_output_(error_output), is_terminal_(is_error_output_terminal) {}

  void set_format(OutputFormat format) { format_ = format; }
  OutputFormat get_format() const { return format_; }

  // Prints `message` if the format is JSON or YAML, and returns whether it did.
  bool print_if_structured(const google::protobuf::Message& message);

  // Prints a successful reply as JSON or YAML, or else with `print_table`. Returns its status.
  template <typename Reply, typename Printer>
  absl::Status print_reply(const absl::StatusOr<Reply>& reply, const Printer& print_table) {
    if (reply.ok() && !print_if_structured(*reply)) {
      print_table(*reply, *this);
    }
    return reply.status();
  }

  // Prints lines that each end with a newline.
  void print_text(std::string_view text, std::string_view indent = "");
  void print_line(std::string_view line);
  // Aligns the columns. An empty cell prints as "-".
  void print_table(const std::vector<Row>& rows, std::string_view indent = "");
  // Prints a title and an indented table, unless `rows` has only its header.
  void print_section(std::string_view title, const std::vector<Row>& rows);

  void print_note(std::string_view line);
  // On a terminal, replaces the previous progress line. Elsewhere, prints a line when `phase`
  // changes, and otherwise at most once a second.
  void show_progress(std::string_view phase, std::string_view line);

  // Prints one record of a stream: a line of JSON, a YAML document, or else `line`.
  void print_record(const google::protobuf::Message& message, std::string_view line);

  // Records that the output of `diff` is not empty, which selects the exit code.
  void record_differences() { has_differences_ = true; }
  bool has_differences() const { return has_differences_; }

  absl::Status flush_output();
  // False once a write has failed, as when the reader has closed the pipe.
  bool is_output_open() const { return output_.good(); }

 private:
  void clear_progress();

  std::ostream& output_;
  std::ostream& error_output_;
  const bool is_terminal_;
  OutputFormat format_ = OutputFormat::kTable;
  bool has_differences_ = false;
  bool is_progress_visible_ = false;
  std::string progress_phase_;
  std::string progress_line_;
  Time progress_time_{};
};

}  // namespace zinnia::cli

#include <fmt/format.h>

#include "lab/console.h"
#include "lab/report.h"

namespace zinnia::lab {
namespace {

// Formats the measured fields of one group of the report, under their names in the JSON file.
std::string format_group(const std::string& name, const google::protobuf::Message& group) {
  constexpr size_t kLineWidth = 100;
  constexpr size_t kIndent = 11;
  std::string text;
  std::string line = fmt::format("{:<{}}", name, kIndent);
  for (int index = 0; index < group.GetDescriptor()->field_count(); ++index) {
    const google::protobuf::FieldDescriptor* field = group.GetDescriptor()->field(index);
    if (field->has_presence() && !group.GetReflection()->HasField(group, field)) {
      continue;
    }
    const double value = group.GetReflection()->GetDouble(group, field);
    const std::string item = fmt::format(
        " {} {},", field->name(), value < 100 ? fmt::format("{:.3g}", value) : format_count(value));
    if (line.size() + item.size() > kLineWidth) {
      text += std::exchange(line, std::string(kIndent, ' ')) + "\n";
    }
    line += item;
  }
  line.back() = '\n';
  return text + line;
}

}  // namespace

std::string format_report(const proto::Report& report) {
  std::string text;
  std::vector<const google::protobuf::FieldDescriptor*> fields;
  proto::Report::GetReflection()->ListFields(report, &fields);
  for (const google::protobuf::FieldDescriptor* field : fields) {
    if (field->message_type() != nullptr && !field->is_repeated()) {
      text +=
          format_group(field->name(), proto::Report::GetReflection()->GetMessage(report, field));
    }
  }
  text += "\n";
  for (const std::string& violation : report.violations()) {
    text += fmt::format("VIOLATION: {}\n", violation);
  }
  if (!report.valid()) {
    return text + fmt::format("INVALID: {}\n", report.invalid_reason());
  }
  if (!has_passed(report)) {
    return text + "FAIL: a promise was broken.\n";
  }
  return text +
         fmt::format("PASS: {} packets, {} flows and {} committed moves, with no violation.\n",
                     format_count(report.packets().sent()), format_count(report.flows().probed()),
                     format_count(report.moves().committed()));
}

}  // namespace zinnia::lab

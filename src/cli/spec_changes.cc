#include "cli/spec_changes.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_join.h>
#include <fmt/core.h>
#include <google/protobuf/text_format.h>

#include <map>
#include <memory>

#include "config/yaml_message.h"

namespace zinnia::cli {
namespace {

using google::protobuf::FieldDescriptor;
using google::protobuf::Message;
using Changes = std::vector<SpecChange>;

void compare_messages(const Message& old_message, const Message& new_message,
                      const std::string& prefix, Changes& changes);

// `index` is -1 for a singular field. Returns an empty string if that is unset.
std::string format_value(const Message& message, const FieldDescriptor* field, int index) {
  const auto& reflection = *message.GetReflection();
  if (index < 0 && !reflection.HasField(message, field)) {
    return "";
  }
  std::string text;
  if (field->full_name() == "zinnia.proto.ProgramSpec.module") {
    const std::string module = reflection.GetString(message, field);
    text = fmt::format("{} bytes with hash {:08x}", module.size(),
                       static_cast<uint32_t>(std::hash<std::string>()(module)));
  } else if (field->message_type() != nullptr) {
    text = format_yaml_message(index < 0 ? reflection.GetMessage(message, field)
                                         : reflection.GetRepeatedMessage(message, field, index));
  } else if (field->enum_type() != nullptr && index < 0) {
    const std::unique_ptr<Message> holder(message.New());
    reflection.SetEnumValue(holder.get(), field, reflection.GetEnumValue(message, field));
    text = format_yaml_message(*holder).substr(field->name().size() + 1);
  } else {
    google::protobuf::TextFormat::Printer printer;
    printer.SetUseUtf8StringEscaping(true);
    printer.PrintFieldValueToString(message, field, index, &text);
  }
  return std::string(absl::StripAsciiWhitespace(text));
}

bool is_matched_by_name(const FieldDescriptor* field) {
  const auto* type = field->message_type();
  return type == proto::AttachmentSpec::descriptor() || type == proto::VSwitchSpec::descriptor() ||
         type == proto::FunctionSpec::descriptor() || type == proto::Service::descriptor();
}

std::vector<std::string> list_item_keys(const Message& message, const FieldDescriptor* field) {
  std::vector<std::string> keys;
  for (int index = 0; index < message.GetReflection()->FieldSize(message, field); ++index) {
    if (is_matched_by_name(field)) {
      const Message& item = message.GetReflection()->GetRepeatedMessage(message, field, index);
      keys.push_back(
          item.GetReflection()->GetString(item, field->message_type()->FindFieldByName("name")));
    } else {
      keys.push_back(format_value(message, field, index));
    }
  }
  return keys;
}

// Aligns the lists in one pass, because MessageDifferencer needs quadratic time and a router may
// have 100,000 routes. An item that changes its order is reported as removed and added.
void compare_lists(const Message& old_message, const Message& new_message,
                   const FieldDescriptor* field, const std::string& path, Changes& changes) {
  const std::vector<std::string> old_values = list_item_keys(old_message, field);
  const std::vector<std::string> new_values = list_item_keys(new_message, field);
  std::map<std::string_view, size_t> old_end_indexes;
  for (size_t index = 0; index < old_values.size(); ++index) {
    old_end_indexes[old_values[index]] = index + 1;
  }
  for (size_t old_index = 0, new_index = 0;
       old_index < old_values.size() || new_index < new_values.size();) {
    const bool has_new_value = new_index < new_values.size();
    if (has_new_value && old_end_indexes[new_values[new_index]] <= old_index) {
      changes.push_back({field, fmt::format("{}[{}]", path, new_index), "", new_values[new_index]});
      ++new_index;
    } else if (has_new_value && old_values[old_index] == new_values[new_index]) {
      ++old_index;
      ++new_index;
    } else {
      changes.push_back({field, fmt::format("{}[{}]", path, old_index), old_values[old_index], ""});
      ++old_index;
    }
    // An addition and a removal at one index are one replacement.
    if (const size_t count = changes.size();
        count > 1 && changes[count - 2].path == changes.back().path) {
      changes[count - 2].old_value += changes.back().old_value;
      changes[count - 2].new_value += changes.back().new_value;
      changes.pop_back();
    }
  }
}

void compare_named_lists(const Message& old_message, const Message& new_message,
                         const FieldDescriptor* field, const std::string& path, Changes& changes) {
  const auto& reflection = *old_message.GetReflection();
  const std::vector<std::string> old_names = list_item_keys(old_message, field);
  const std::vector<std::string> new_names = list_item_keys(new_message, field);
  std::multimap<std::string, int> unmatched_indexes;
  for (int index = 0; index < std::ssize(old_names); ++index) {
    unmatched_indexes.emplace(old_names[index], index);
  }
  int previous_index = -1;
  bool is_reordered = false;
  for (int index = 0; index < std::ssize(new_names); ++index) {
    const std::string item_path = fmt::format("{}[{}]", path, new_names[index]);
    if (!unmatched_indexes.contains(new_names[index])) {
      changes.push_back({field, item_path, "", format_value(new_message, field, index)});
      continue;
    }
    const int old_index =
        unmatched_indexes.extract(unmatched_indexes.lower_bound(new_names[index])).mapped();
    is_reordered = is_reordered || old_index < previous_index;
    previous_index = old_index;
    compare_messages(reflection.GetRepeatedMessage(old_message, field, old_index),
                     reflection.GetRepeatedMessage(new_message, field, index), item_path + ".",
                     changes);
  }
  for (const auto& [name, index] : unmatched_indexes) {
    changes.push_back(
        {field, fmt::format("{}[{}]", path, name), format_value(old_message, field, index), ""});
  }
  if (is_reordered) {
    changes.push_back({field, path, "order: " + absl::StrJoin(old_names, ", "),
                       "order: " + absl::StrJoin(new_names, ", ")});
  }
}

void compare_messages(const Message& old_message, const Message& new_message,
                      const std::string& prefix, Changes& changes) {
  const auto& reflection = *old_message.GetReflection();
  for (int index = 0; index < old_message.GetDescriptor()->field_count(); ++index) {
    const FieldDescriptor* field = old_message.GetDescriptor()->field(index);
    const std::string path = prefix + field->name();
    if (is_matched_by_name(field)) {
      compare_named_lists(old_message, new_message, field, path, changes);
    } else if (field->is_repeated()) {
      compare_lists(old_message, new_message, field, path, changes);
    } else if (field->message_type() != nullptr && reflection.HasField(old_message, field) &&
               reflection.HasField(new_message, field)) {
      compare_messages(reflection.GetMessage(old_message, field),
                       reflection.GetMessage(new_message, field), path + ".", changes);
    } else if (SpecChange change{field, path, format_value(old_message, field, -1),
                                 format_value(new_message, field, -1)};
               change.old_value != change.new_value) {
      changes.push_back(std::move(change));
    }
  }
}

}  // namespace

std::vector<SpecChange> list_spec_changes(const proto::SliceSpec& old_spec,
                                          const proto::SliceSpec& new_spec) {
  Changes changes;
  compare_messages(old_spec, new_spec, "", changes);
  return changes;
}

}  // namespace zinnia::cli

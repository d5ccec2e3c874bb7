#include "config/yaml_message.h"

#include <fmt/core.h>

#include <cstring>
#include <fstream>
#include <iostream>

#include "base/suggestion.h"
#include "config/explicit_values.h"
#include "config/scalar_text.h"
#include "config/yaml_tree.h"

namespace zinnia {
namespace {

using google::protobuf::FieldDescriptor;
using google::protobuf::Message;
using Kind = YamlNode::Kind;

std::string describe_node(const YamlNode& node) {
  switch (node.kind) {
    case Kind::kScalar:
      return fmt::format("\"{}\"", node.scalar);
    case Kind::kSequence:
      return "a list";
    case Kind::kMapping:
      return "a mapping";
    case Kind::kNull:
      break;
  }
  return "null";
}

absl::Status check_explicit_value(const YamlNode& node, const FieldDescriptor& field) {
  if (node.kind == Kind::kNull) {
    return check_null_value(field);
  }
  if (node.kind == Kind::kSequence && node.items.empty()) {
    return check_empty_list(field);
  }
  return node.kind == Kind::kScalar ? check_scalar_value(field, node.scalar) : absl::OkStatus();
}

std::string append_key(const std::string& path, const std::string& key) {
  return path.empty() ? key : path + "." + key;
}

// Converts one document.
class DocumentReader {
 public:
  explicit DocumentReader(const std::string& file_name)
      : file_name_(file_name), source_(file_name) {}

  absl::StatusOr<SourceMap> read_document(const YamlNode& root, Message& message) {
    source_.add_line("", root.line);
    YamlNode body = root;
    const bool has_version_field = message.GetDescriptor()->FindFieldByName("version") != nullptr;
    for (const YamlNode::Entry& entry : root.entries) {
      if (entry.key == "version" && parse_number(entry.value->scalar) != kFileFormatVersion) {
        return make_error(entry.line, "version",
                          fmt::format("unsupported file format version {}; expected {}",
                                      describe_node(*entry.value), kFileFormatVersion));
      }
    }
    std::erase_if(body.entries, [&](const YamlNode::Entry& entry) {
      return entry.key.starts_with("x-") || (entry.key == "version" && !has_version_field);
    });
    if (absl::Status status = read_message(body, root.line, "", message); !status.ok()) {
      return status;
    }
    return std::move(source_);
  }

 private:
  absl::Status make_error(int line, const std::string& path, std::string_view cause) const {
    return absl::InvalidArgumentError(
        fmt::format("{}:{}: {}{}{}", file_name_, line, path, path.empty() ? "" : ": ", cause));
  }

  absl::Status read_message(const YamlNode& node, int line, const std::string& path,
                            Message& message) {
    if (node.kind != Kind::kMapping && node.kind != Kind::kNull) {
      return make_error(line, path, "expected a mapping, got " + describe_node(node));
    }
    const auto& descriptor = *message.GetDescriptor();
    for (const YamlNode::Entry& entry : node.entries) {
      const FieldDescriptor* field = descriptor.FindFieldByName(entry.key);
      if (field == nullptr) {
        std::vector<std::string> keys(descriptor.field_count());
        for (int index = 0; index < descriptor.field_count(); ++index) {
          keys[index] = descriptor.field(index)->name();
        }
        return make_error(
            entry.line, path,
            fmt::format("unknown key \"{}\"; {}", entry.key, suggest_name(entry.key, keys)));
      }
      if (const auto* oneof = field->containing_oneof()) {
        if (const auto* other = message.GetReflection()->GetOneofFieldDescriptor(message, oneof)) {
          return make_error(
              entry.line, path,
              fmt::format("\"{}\" and \"{}\" are mutually exclusive", other->name(), entry.key));
        }
      }
      const std::string field_path = append_key(path, entry.key);
      source_.add_line(field_path, entry.line);
      if (absl::Status status = read_field(*entry.value, entry.line, field_path, message, *field);
          !status.ok()) {
        return status;
      }
    }
    return absl::OkStatus();
  }

  absl::Status read_field(const YamlNode& node, int line, const std::string& path, Message& message,
                          const FieldDescriptor& field) {
    if (const absl::Status status = check_explicit_value(node, field); !status.ok()) {
      return make_error(line, path, std::string(status.message()));
    }
    if (node.kind == Kind::kNull && (field.is_repeated() || field.message_type() == nullptr)) {
      return absl::OkStatus();
    }
    if (field.is_map()) {
      return read_map(node, line, path, message, field);
    }
    if (!field.is_repeated()) {
      return read_value(node, line, path, message, field);
    }
    const bool is_list = node.kind == Kind::kSequence;
    for (size_t index = 0; index < (is_list ? node.items.size() : 1); ++index) {
      const YamlNode& item = is_list ? *node.items[index] : node;
      const std::string item_path = fmt::format("{}[{}]", path, index);
      source_.add_line(item_path, item.line);
      if (item.kind == Kind::kNull) {
        return make_error(line, item_path, "the list item is empty");
      }
      if (absl::Status status = read_value(item, item.line, item_path, message, field);
          !status.ok()) {
        return status;
      }
    }
    return absl::OkStatus();
  }

  absl::Status read_map(const YamlNode& node, int line, const std::string& path, Message& message,
                        const FieldDescriptor& field) {
    if (node.kind != Kind::kMapping) {
      return make_error(line, path, "expected a mapping, got " + describe_node(node));
    }
    for (const YamlNode::Entry& entry : node.entries) {
      const std::string entry_path = append_key(path, entry.key);
      source_.add_line(entry_path, entry.line);
      Message& pair = *message.GetReflection()->AddMessage(&message, &field);
      const YamlNode key{.kind = Kind::kScalar, .scalar = entry.key};
      const auto& type = *field.message_type();
      absl::Status status = read_value(key, entry.line, entry_path, pair, *type.map_key());
      status.Update(read_value(*entry.value, entry.line, entry_path, pair, *type.map_value()));
      if (!status.ok()) {
        return status;
      }
    }
    return absl::OkStatus();
  }

  // Sets `field`, or appends to it if it is repeated.
  absl::Status read_value(const YamlNode& node, int line, const std::string& path, Message& message,
                          const FieldDescriptor& field) {
    if (field.message_type() != nullptr) {
      const auto& reflection = *message.GetReflection();
      return read_message(node, line, path,
                          field.is_repeated() ? *reflection.AddMessage(&message, &field)
                                              : *reflection.MutableMessage(&message, &field));
    }
    if (node.kind != Kind::kScalar) {
      return make_error(line, path, "expected a single value, got " + describe_node(node));
    }
    const absl::Status status = set_scalar_field(message, field, node.scalar);
    return status.ok() ? status : make_error(line, path, std::string(status.message()));
  }

  const std::string file_name_;
  SourceMap source_;
};

}  // namespace

absl::StatusOr<std::string> read_yaml_file(const std::string& path) {
  std::ifstream file;
  if (path != "-") {
    file.open(path, std::ios::binary);
  }
  std::istream& stream = path == "-" ? std::cin : file;
  std::string text;
  for (std::array<char, 65536> buffer{}; stream && text.size() <= kMaxYamlBytes;) {
    text.append(buffer.data(), stream.read(buffer.data(), buffer.size()).gcount());
  }
  if (stream.bad() || (stream.fail() && !stream.eof())) {
    return absl::InvalidArgumentError(
        fmt::format("{}: cannot read the file: {}", path, std::strerror(errno)));
  }
  if (text.size() > kMaxYamlBytes) {
    return absl::InvalidArgumentError(
        fmt::format("{}: the file exceeds the limit of {} bytes", path, kMaxYamlBytes));
  }
  return text;
}

absl::StatusOr<std::vector<SourceMap>> parse_yaml_documents(
    std::string_view text, const std::string& file_name,
    const std::function<Message*()>& add_message) {
  const auto roots = parse_yaml_trees(text, file_name);
  if (!roots.ok()) {
    return roots.status();
  }
  if (roots->empty()) {
    return absl::InvalidArgumentError(file_name + ":1: the file contains no YAML document");
  }
  std::vector<SourceMap> sources;
  for (const auto& root : *roots) {
    auto source = DocumentReader(file_name).read_document(*root, *add_message());
    if (!source.ok()) {
      return source.status();
    }
    sources.push_back(*std::move(source));
  }
  return sources;
}

absl::StatusOr<SourceMap> parse_yaml_message(std::string_view text, const std::string& file_name,
                                             Message& message) {
  auto sources = parse_yaml_documents(text, file_name, [&message] {
    message.Clear();
    return &message;
  });
  if (!sources.ok()) {
    return sources.status();
  }
  if (sources->size() > 1) {
    return absl::InvalidArgumentError(fmt::format("{}: expected 1 YAML document, got {}",
                                                  (*sources)[1].format_location(""),
                                                  sources->size()));
  }
  return std::move(sources->front());
}

absl::StatusOr<SourceMap> load_yaml_message(const std::string& path, Message& message) {
  const absl::StatusOr<std::string> text = read_yaml_file(path);
  if (!text.ok()) {
    return text.status();
  }
  return parse_yaml_message(*text, path, message);
}

}  // namespace zinnia

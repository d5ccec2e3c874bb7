#include "config/yaml_tree.h"

#include <absl/strings/ascii.h>
#include <fmt/core.h>
#include <yaml-cpp/eventhandler.h>
#include <yaml-cpp/exceptions.h>
#include <yaml-cpp/parser.h>

#include <algorithm>
#include <map>
#include <sstream>

#include "config/yaml_message.h"

namespace zinnia {
namespace {

using NodePointer = std::shared_ptr<const YamlNode>;
using Kind = YamlNode::Kind;

[[noreturn]] void throw_error(int line, const std::string& cause) {
  YAML::Mark mark;
  mark.line = line - 1;
  throw YAML::ParserException(mark, cause);
}

// Turns the alternating keys and values in `node.items` into `node.entries`.
void build_entries(YamlNode& node) {
  std::map<std::string, int> key_lines;
  std::vector<NodePointer> merged_nodes;
  for (size_t index = 0; index + 1 < node.items.size(); index += 2) {
    const YamlNode& key = *node.items[index];
    const NodePointer& value = node.items[index + 1];
    if (key.kind != Kind::kScalar) {
      throw_error(key.line, "a key must be a non-null scalar");
    }
    if (const auto [first, is_new] = key_lines.emplace(key.scalar, key.line); !is_new) {
      throw_error(key.line, fmt::format("duplicate key \"{}\" (first on line {})", key.scalar,
                                        first->second));
    }
    if (key.scalar != "<<") {
      node.entries.push_back({key.scalar, key.line, value});
      continue;
    }
    merged_nodes = value->kind == Kind::kSequence ? value->items : std::vector{value};
  }
  node.items.clear();
  for (const NodePointer& merged : merged_nodes) {
    if (merged->kind != Kind::kMapping) {
      throw_error(key_lines["<<"], "the merge key << needs a mapping or a list of mappings");
    }
    for (const YamlNode::Entry& entry : merged->entries) {
      if (key_lines.emplace(entry.key, entry.line).second) {
        node.entries.push_back(entry);
      }
    }
  }
}

class TreeBuilder : public YAML::EventHandler {
 public:
  std::vector<NodePointer> take_roots() { return std::move(roots_); }

  void OnDocumentStart(const YAML::Mark& mark) override {
    // yaml-cpp does not consume a stray ',' or '?': it starts an empty document there endlessly.
    if (mark.pos == document_position_) {
      throw_error(mark.line + 1, "unexpected character at the start of a document");
    }
    document_position_ = mark.pos;
    anchors_.clear();
  }
  void OnDocumentEnd() override {}

  void OnNull(const YAML::Mark& mark, YAML::anchor_t anchor) override {
    open_node(Kind::kNull, mark, "?", anchor);
    close_node();
  }
  void OnScalar(const YAML::Mark& mark, const std::string& tag, YAML::anchor_t anchor,
                const std::string& value) override {
    open_node(Kind::kScalar, mark, tag, anchor);
    stack_.back().node.scalar = value;
    add_size({0, value.size()}, mark);
    close_node();
  }
  void OnAlias(const YAML::Mark& mark, YAML::anchor_t anchor) override {
    const auto entry = anchors_.find(anchor);
    if (entry == anchors_.end() || stack_.empty()) {
      throw_error(mark.line + 1, "an alias refers to the node that contains it");
    }
    const Anchor& target = entry->second;
    add_size(target.size, mark);
    check_depth(target.depth, mark);
    append_node(target.node, target.depth);
  }
  void OnSequenceStart(const YAML::Mark& mark, const std::string& tag, YAML::anchor_t anchor,
                       YAML::EmitterStyle::value /*style*/) override {
    open_node(Kind::kSequence, mark, tag, anchor);
  }
  void OnSequenceEnd() override { close_node(); }
  void OnMapStart(const YAML::Mark& mark, const std::string& tag, YAML::anchor_t anchor,
                  YAML::EmitterStyle::value /*style*/) override {
    open_node(Kind::kMapping, mark, tag, anchor);
  }
  void OnMapEnd() override {
    build_entries(stack_.back().node);
    close_node();
  }

 private:
  // With aliases expanded.
  struct Size {
    size_t node_count = 0;
    size_t byte_count = 0;
  };
  struct OpenNode {
    YamlNode node;
    YAML::anchor_t anchor;
    Size size_before;
    int depth = 1;
  };
  struct Anchor {
    NodePointer node;
    Size size;
    int depth;
  };

  void add_size(Size size, const YAML::Mark& mark) {
    size_.node_count += size.node_count;
    size_.byte_count += size.byte_count;
    if (size_.node_count > kMaxYamlNodeCount || size_.byte_count > kMaxYamlExpandedBytes) {
      throw_error(mark.line + 1,
                  fmt::format("the file exceeds {} nodes or {} bytes after alias expansion",
                              kMaxYamlNodeCount, kMaxYamlExpandedBytes));
    }
  }

  void check_depth(int added_depth, const YAML::Mark& mark) const {
    if (std::ssize(stack_) + added_depth > kMaxYamlDepth) {
      throw_error(mark.line + 1, fmt::format("nesting exceeds {} levels", kMaxYamlDepth));
    }
  }

  void open_node(Kind kind, const YAML::Mark& mark, const std::string& tag, YAML::anchor_t anchor) {
    const bool is_standard_tag = tag.empty() || tag == "?" || tag == "!" ||
                                 (tag.starts_with("tag:yaml.org,") && !tag.ends_with(":binary"));
    if (!is_standard_tag) {
      throw_error(mark.line + 1,
                  fmt::format("unsupported tag \"{}\"; quote it if it is text", tag));
    }
    check_depth(1, mark);
    stack_.push_back({{.kind = kind, .line = mark.line + 1}, anchor, size_});
    add_size({1, 0}, mark);
  }

  void close_node() {
    OpenNode open = std::move(stack_.back());
    stack_.pop_back();
    const auto node = std::make_shared<const YamlNode>(std::move(open.node));
    if (open.anchor != YAML::NullAnchor) {
      const Size size{size_.node_count - open.size_before.node_count,
                      size_.byte_count - open.size_before.byte_count};
      anchors_[open.anchor] = {node, size, open.depth};
    }
    append_node(node, open.depth);
  }

  void append_node(const NodePointer& node, int depth) {
    if (!stack_.empty()) {
      stack_.back().node.items.push_back(node);
      stack_.back().depth = std::max(stack_.back().depth, depth + 1);
    } else if (node->kind != Kind::kNull) {
      roots_.push_back(node);
    }
  }

  std::vector<OpenNode> stack_;
  std::vector<NodePointer> roots_;
  std::map<YAML::anchor_t, Anchor> anchors_;
  Size size_;
  int document_position_ = -1;
};

// Guards against input that yaml-cpp would misread without an error.
std::string prepare_text(std::string_view text) {
  if (text.starts_with("\xff\xfe") || text.starts_with("\xfe\xff")) {
    // yaml-cpp decodes UTF-16 itself.
    const std::string_view suffix("\0\n\0#\0", 5);
    return std::string(text).append(suffix.substr(text[0] == '\xff' ? 1 : 0, 4));
  }
  std::string prepared;
  int line = 1;
  for (size_t index = 0; index < text.size(); ++index) {
    // yaml-cpp does not take a lone carriage return for a line break.
    const bool is_lone_return = text[index] == '\r' && !text.substr(index).starts_with("\r\n");
    const char character = is_lone_return ? '\n' : text[index];
    if (absl::ascii_iscntrl(character) && !absl::ascii_isspace(character)) {
      throw_error(line, fmt::format("control character 0x{:02x} is not allowed in YAML",
                                    static_cast<int>(character)));
    }
    line += character == '\n' ? 1 : 0;
    prepared.push_back(character);
  }
  // yaml-cpp reports an unterminated quoted string only if the last line is not blank.
  return prepared + (prepared.ends_with('\n') ? "#" : "\n#");
}

}  // namespace

absl::StatusOr<std::vector<std::shared_ptr<const YamlNode>>> parse_yaml_trees(
    std::string_view text, const std::string& file_name) {
  if (text.size() > kMaxYamlBytes) {
    return absl::InvalidArgumentError(
        fmt::format("{}: the file exceeds the limit of {} bytes", file_name, kMaxYamlBytes));
  }
  try {
    std::istringstream stream(prepare_text(text));
    YAML::Parser parser(stream);
    TreeBuilder builder;
    while (parser.HandleNextDocument(builder)) {
    }
    return builder.take_roots();
  } catch (const YAML::Exception& error) {
    const int line_count = std::ranges::count(text, '\n') + (text.ends_with('\n') ? 0 : 1);
    const int line = error.mark.line == line_count ? line_count : error.mark.line + 1;
    const std::string cause = error.msg == YAML::ErrorMsg::EOF_IN_SCALAR
                                  ? "the file ends inside a quoted string"
                                  : error.msg;
    return absl::InvalidArgumentError(
        fmt::format("{}:{}: {}", file_name, std::max(line, 1), cause));
  }
}

}  // namespace zinnia

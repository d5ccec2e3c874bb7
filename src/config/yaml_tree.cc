#include "config/yaml_tree.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>
#include <fmt/core.h>
#include <google/protobuf/stubs/common.h>
#include <yaml-cpp/eventhandler.h>
#include <yaml-cpp/exceptions.h>
#include <yaml-cpp/parser.h>

#include <algorithm>
#include <bit>
#include <boost/locale/encoding_utf.hpp>
#include <charconv>
#include <map>
#include <sstream>

#include "config/yaml_message.h"

namespace zinnia {
namespace {

using NodePointer = std::shared_ptr<const YamlNode>;
using Kind = YamlNode::Kind;

constexpr size_t kSurrogatePairLength = 12;
constexpr size_t kMaxQuotedLineLength = 60;

// An error that this file detects, as opposed to yaml-cpp.
class TreeError : public YAML::Exception {
 public:
  using YAML::Exception::Exception;
};

[[noreturn]] void throw_error(int line, const std::string& cause) {
  YAML::Mark mark;
  mark.line = line - 1;
  throw TreeError(mark, cause);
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

// Converts UTF-16 with a byte order mark, and returns other text unchanged.
absl::StatusOr<std::string> convert_to_utf8(std::string_view text) {
  if (!text.starts_with("\xff\xfe") && !text.starts_with("\xfe\xff")) {
    return std::string(text);
  }
  if (text.size() % 2 != 0) {
    return absl::InvalidArgumentError("the UTF-16 text has an odd number of bytes");
  }
  const size_t high_offset = text[0] == '\xff' ? 1 : 0;
  std::u16string units;
  for (size_t offset = 2; offset + 1 < text.size(); offset += 2) {
    units += static_cast<char16_t>(static_cast<uint8_t>(text[offset + high_offset]) << 8 |
                                   static_cast<uint8_t>(text[offset + 1 - high_offset]));
  }
  try {
    return boost::locale::conv::utf_to_utf<char>(units, boost::locale::conv::stop);
  } catch (const boost::locale::conv::conversion_error&) {
    return absl::InvalidArgumentError("the UTF-16 text has an unpaired surrogate");
  }
}

// YAML 1.1 and many editors end a line at these characters, but YAML 1.2 continues the comment.
// Returns whether `text` starts with one, and has more than whitespace before its next line break.
bool starts_with_line_separator(absl::string_view text) {
  return (absl::ConsumePrefix(&text, "\u2028") || absl::ConsumePrefix(&text, "\u2029") ||
          absl::ConsumePrefix(&text, "\u0085")) &&
         !absl::StripLeadingAsciiWhitespace(text.substr(0, text.find_first_of("\r\n"))).empty();
}

// yaml-cpp decodes the escapes \_ and \N to one Latin-1 byte each.
std::string encode_latin1_escapes(const std::string& value) {
  std::string encoded;
  int continuation_count = 0;
  for (const char byte : value) {
    const int leading_one_count = std::countl_one(static_cast<uint8_t>(byte));
    if (leading_one_count == 1 && continuation_count <= 0) {
      encoded += '\xc2';
    }
    continuation_count = (leading_one_count == 1 ? continuation_count : leading_one_count) - 1;
    encoded += byte;
  }
  return encoded;
}

// Whether the node at the start of `text` has the tag `!`. yaml-cpp also reports that tag for every
// quoted scalar.
bool has_nonspecific_tag(absl::string_view text) {
  // An anchor, and comments after it, may precede the tag.
  while (absl::StartsWith(text, "&") || absl::StartsWith(text, "#")) {
    const size_t end = text.find_first_of(text.front() == '&' ? " \t\n" : "\n");
    text = absl::StripLeadingAsciiWhitespace(absl::ClippedSubstr(text, end));
  }
  return absl::StartsWith(text, "!");
}

class TreeBuilder : public YAML::EventHandler {
 public:
  // `text` is the parser's input. yaml-cpp's marks count its bytes after the byte order mark.
  TreeBuilder(std::string_view text, bool is_utf8)
      : text_(text.substr(text.starts_with("\xef\xbb\xbf") ? 3 : 0)), is_utf8_(is_utf8) {}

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
    stack_.back().node.scalar = is_utf8_ ? encode_latin1_escapes(value) : value;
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
    // `! tcp` is a negation in iptables, and the same as `tcp` in YAML.
    if (tag == "!" && has_nonspecific_tag(absl::ClippedSubstr(text_, mark.pos))) {
      throw_error(mark.line + 1, "unsupported tag \"!\"; it does not negate a value");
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

  std::string text_;
  std::vector<OpenNode> stack_;
  // The parser's input is valid UTF-8, so an invalid byte comes from an escape.
  bool is_utf8_;
  std::vector<NodePointer> roots_;
  std::map<YAML::anchor_t, Anchor> anchors_;
  Size size_;
  int document_position_ = -1;
};

// JSON writes a code point above U+FFFF as two \u escapes, which YAML does not have. Returns the
// code point of such a pair at the start of `text`, or 0.
uint32_t parse_surrogate_pair(std::string_view text) {
  const auto parse_escape = [text](size_t offset) {
    uint32_t value = 0;
    if (text.size() >= offset + 6 && text.substr(offset, 2) == "\\u") {
      std::from_chars(text.data() + offset + 2, text.data() + offset + 6, value, 16);
    }
    return value;
  };
  const uint32_t high = parse_escape(0) - 0xd800;
  const uint32_t low = parse_escape(6) - 0xdc00;
  return high < 0x400 && low < 0x400 ? 0x10000 + (high << 10) + low : 0;
}

// Guards against input that yaml-cpp would misread without an error.
std::string prepare_text(std::string_view text) {
  std::string prepared;
  int line = 1;
  const bool is_json = text.starts_with('{') || text.starts_with("\xef\xbb\xbf{");
  bool is_escaped = false;
  // Also true after a `#` in a string.
  bool is_comment = false;
  for (size_t index = 0; index < text.size(); ++index) {
    const uint32_t code_point =
        is_json && !is_escaped ? parse_surrogate_pair(text.substr(index)) : 0;
    if (code_point != 0) {
      prepared += fmt::format("\\U{:08x}", code_point);
      index += kSurrogatePairLength - 1;
      continue;
    }
    is_comment |= text[index] == '#' && !is_json;
    if (is_comment && starts_with_line_separator({text.data() + index, text.size() - index})) {
      throw_error(line,
                  "a comment has the line separator U+0085, U+2028 or U+2029, which does not end "
                  "it; use an ordinary line break");
    }
    is_escaped = !is_escaped && text[index] == '\\';
    // yaml-cpp does not take a lone carriage return for a line break.
    const bool is_lone_return = text[index] == '\r' && !text.substr(index).starts_with("\r\n");
    const char character = is_lone_return ? '\n' : text[index];
    if (absl::ascii_iscntrl(character) && !absl::ascii_isspace(character)) {
      throw_error(line, fmt::format("control character 0x{:02x} is not allowed in YAML",
                                    static_cast<int>(character)));
    }
    if (character == '\n') {
      ++line;
      is_comment = false;
    }
    prepared.push_back(character);
  }
  // yaml-cpp reports an unterminated quoted string only if the last line is not blank.
  return prepared + (prepared.ends_with('\n') ? "#" : "\n#");
}

// Returns "LINE: CAUSE", with the usual reasons for yaml-cpp's terse syntax errors spelled out.
std::string describe_error(std::string_view text, const YAML::Exception& error) {
  const std::vector<std::string> lines = absl::StrSplit(
      std::string(text.substr(0, text.size() - (text.ends_with('\n') ? 1 : 0))), '\n');
  // The error can be on the line that prepare_text appends.
  const int line = std::max(1, error.mark.line + (error.mark.line == std::ssize(lines) ? 0 : 1));
  if (error.msg == YAML::ErrorMsg::EOF_IN_SCALAR) {
    return fmt::format("{}: the file ends inside a quoted string", line);
  }
  if (dynamic_cast<const TreeError*>(&error) != nullptr || line > std::ssize(lines)) {
    return fmt::format("{}: {}", line, error.msg);
  }
  // A key without a space after its colon is noticed only on the next line.
  for (int number = std::max(1, line - 1); number <= line; ++number) {
    const std::string& content = lines[number - 1];
    if (content.find(":\u00a0") != std::string::npos || content.starts_with("\u00a0")) {
      return fmt::format("{}: no-break space (U+00A0); use ordinary spaces", number);
    }
  }
  const std::string& content = lines[line - 1];
  if (content.find('\t') < content.find_first_not_of(" \t")) {
    return fmt::format("{}: tab in the indentation; use spaces", line);
  }
  return fmt::format(
      "{}: {} at or before \"{}\"", line, error.msg,
      std::string(absl::StripAsciiWhitespace(content).substr(0, kMaxQuotedLineLength)));
}

}  // namespace

absl::StatusOr<std::vector<std::shared_ptr<const YamlNode>>> parse_yaml_trees(
    std::string_view text, const std::string& file_name) {
  if (text.size() > kMaxYamlBytes) {
    return absl::InvalidArgumentError(
        fmt::format("{}: the file exceeds the limit of {} bytes", file_name, kMaxYamlBytes));
  }
  const absl::StatusOr<std::string> utf8 = convert_to_utf8(text);
  if (!utf8.ok()) {
    return absl::InvalidArgumentError(file_name + ": " + std::string(utf8.status().message()));
  }
  try {
    const std::string prepared = prepare_text(*utf8);
    std::istringstream stream(prepared);
    YAML::Parser parser(stream);
    TreeBuilder builder(prepared, google::protobuf::internal::IsStructurallyValidUTF8(*utf8));
    while (parser.HandleNextDocument(builder)) {
    }
    return builder.take_roots();
  } catch (const YAML::Exception& error) {
    return absl::InvalidArgumentError(file_name + ":" + describe_error(*utf8, error));
  }
}

}  // namespace zinnia

#include "config/explicit_values.h"

#include <gmock/gmock.h>

#include "config/json_message.h"
#include "config/yaml_message.h"
#include "zinnia/cli.pb.h"
#include "zinnia/inspection.pb.h"
#include "zinnia/scenario.pb.h"

namespace zinnia::explicit_values_test {
namespace {

using google::protobuf::FieldDescriptor;
using testing::HasSubstr;

TEST(ExplicitValues, BothReadersRefuseEachListedFieldWhenEmptyAndTheWriterOmitsIt) {
  // The references link these files into the pool.
  const auto* pool = proto::Scenario::descriptor()->file()->pool();
  ASSERT_EQ(proto::CliConfig::descriptor()->file()->pool(), pool);
  for (const auto& [name, effect] : get_omission_effects()) {
    SCOPED_TRACE(name);
    const FieldDescriptor* field = pool->FindFieldByName("zinnia.proto." + std::string(name));
    ASSERT_NE(field, nullptr);
    const std::unique_ptr<google::protobuf::Message> message(
        google::protobuf::MessageFactory::generated_factory()
            ->GetPrototype(field->containing_type())
            ->New());
    const std::string scalar = field->cpp_type() == FieldDescriptor::CPPTYPE_STRING ? "\"\"" : "0";
    for (const std::string& value : {std::string("null"), field->is_repeated() ? "[]" : scalar}) {
      const std::string text = "{\"" + field->name() + "\": " + value + "}";
      EXPECT_THAT(parse_json_message(text, *message).ToString(), HasSubstr(effect));
      EXPECT_THAT(parse_yaml_message(text, "f", *message).status().ToString(), HasSubstr(effect));
    }
    EXPECT_EQ(parse_json_message(format_json_message(*message), *message), absl::OkStatus());
  }
}

TEST(ExplicitValues, RefusesAListWhoseLastItemIsCommentedOut) {
  proto::FirewallRule rule;
  EXPECT_EQ(
      parse_yaml_message("action: allow\nsource:\n#  - 10.0.0.0/8\n", "f", rule).status().message(),
      "f:2: source: a key without a value is not allowed; give another value, or omit the key to "
      "match every address");
}

TEST(ExplicitValues, AnEmptyListOfTargetSitesDoesNotAllowEverySite) {
  proto::OperationRequest request;
  EXPECT_THAT(
      parse_json_message(R"({"drain": {"of": {"site": "a"}, "to_sites": []}})", request).ToString(),
      HasSubstr("omit the key to allow every other site"));
}

TEST(ExplicitValues, ARepeatedJsonKeyCannotHideAnEmptyList) {
  proto::FirewallSpec firewall;
  EXPECT_FALSE(parse_json_message(R"({"rules": [{"source": []}], "rules": []})", firewall).ok());
  EXPECT_TRUE(parse_json_message(R"({"rules": []})", firewall).ok());
}

}  // namespace
}  // namespace zinnia::explicit_values_test

#include <gmock/gmock.h>

#include "config/json_message.h"
#include "config/yaml_message.h"
#include "zinnia/slice.pb.h"

namespace zinnia::ambiguous_values_test {
namespace {

using testing::HasSubstr;

std::string parse_service(const std::string& fields) {
  proto::FunctionSpec function;
  return parse_json_message(R"({"load_balancer": {"services": [{)" + fields + "}]}}", function)
      .ToString();
}

TEST(AmbiguousValues, JsonRefusesAnUnknownEnumNumber) {
  EXPECT_EQ(parse_service(R"("when_all_down": 2)"), "OK");
  EXPECT_THAT(parse_service(R"("when_all_down": 99)"), HasSubstr("99 is not a value of"));
  EXPECT_THAT(parse_service(R"("when_all_down": "99")"), HasSubstr("INVALID_ARGUMENT"));
}

TEST(AmbiguousValues, JsonRefusesNullForAMessage) {
  EXPECT_EQ(parse_service(R"("health_check": {})"), "OK");
  EXPECT_THAT(parse_service(R"("health_check": null)"), HasSubstr("null is not allowed"));
}

TEST(AmbiguousValues, YamlRefusesLimitsWithoutAValue) {
  proto::PolicerSpec policer;
  proto::SliceSpec slice;
  for (const absl::Status& status : {parse_yaml_message("from_inside:", "f", policer).status(),
                                     parse_yaml_message("from_outside:", "f", policer).status(),
                                     parse_yaml_message("limits:", "f", slice).status()}) {
    EXPECT_THAT(status.ToString(), HasSubstr("a key without a value is not allowed"));
  }
}

}  // namespace
}  // namespace zinnia::ambiguous_values_test

#include "switch/config_compiler.h"

#include <gmock/gmock.h>

namespace zinnia::config_compiler_test {
namespace {

using ::testing::ElementsAre;
using ::testing::NotNull;

TEST(ConfigCompilerTest, CompilesOnceAndFreesOnlyWhatIsUnused) {
  // The configurations are valid, absent and invalid.
  proto::ControllerMessage message;
  message.add_vswitches()->mutable_config()->set_version(7);
  message.add_vswitches();
  message.add_vswitches()->mutable_config()->add_functions();
  proto::ControllerMessage duplicate = message;

  ConfigCompiler compiler;
  std::vector<ConfigPointer> configs = compiler.take_configs(message);
  ASSERT_THAT(configs, ElementsAre(NotNull(), nullptr, nullptr));
  EXPECT_EQ(configs[0]->spec.version(), 7);
  EXPECT_FALSE(message.vswitches(2).has_config());
  EXPECT_EQ(compiler.take_configs(duplicate), configs);
  EXPECT_EQ(compiler.free_unused_configs(), 0);
  configs.clear();
  EXPECT_EQ(compiler.free_unused_configs(), 1);
}

}  // namespace
}  // namespace zinnia::config_compiler_test

#include <gmock/gmock.h>

#include "spec/slice_validation.h"

namespace zinnia::slice_size_test {
namespace {

TEST(SliceSize, IncludesTheDefaults) {
  proto::SliceSpec slice;
  slice.set_name("acme");
  std::string& padding = *slice.add_vswitches()->mutable_site();
  padding.resize(kMaxSliceBytes, 'a');
  padding.resize(2 * kMaxSliceBytes - slice.ByteSizeLong());
  ASSERT_EQ(slice.ByteSizeLong(), kMaxSliceBytes);
  EXPECT_THAT(std::string(validate_slice(slice).message().substr(0, 100)),
              testing::HasSubstr("encoded bytes"));
}

}  // namespace
}  // namespace zinnia::slice_size_test

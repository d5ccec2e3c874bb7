#include "lab/config_monitor.h"

#include <gtest/gtest.h>

namespace zinnia::lab::config_monitor_test {
namespace {

proto::SliceView make_view(uint64_t id, uint64_t generation, uint64_t first_version,
                           uint64_t second_version) {
  proto::SliceView view;
  view.set_name("acme");
  view.set_id(id);
  view.set_generation(generation);
  for (const auto& [name, version] :
       {std::pair{"first", first_version}, {"second", second_version}}) {
    proto::VSwitchView& vswitch = *view.add_vswitches();
    vswitch.set_name(name);
    vswitch.set_config_version(version);
  }
  return view;
}

TEST(ConfigMonitorTest, CountsChangedGenerationsAndVersions) {
  ConfigMonitor monitor;
  monitor.observe_slice(make_view(7, 1, 1, 1));
  monitor.observe_slice(make_view(7, 1, 1, 1));
  EXPECT_EQ(monitor.get_change_count(), 0);
  monitor.observe_slice(make_view(7, 1, 1, 2));
  EXPECT_EQ(monitor.get_change_count(), 1);
  monitor.observe_slice(make_view(7, 2, 1, 2));
  EXPECT_EQ(monitor.get_change_count(), 2);
  monitor.observe_slice(make_view(8, 5, 5, 5));
  EXPECT_EQ(monitor.get_change_count(), 2);
}

TEST(ConfigMonitorTest, AnUpdateExplainsOnlyTheVSwitchThatItChanges) {
  proto::SliceSpec before;
  before.set_name("acme");
  before.add_vswitches()->set_name("first");
  before.add_vswitches()->set_name("second");
  proto::SliceSpec after = before;
  after.mutable_vswitches(0)->add_functions()->mutable_meter();

  ConfigMonitor monitor;
  monitor.observe_slice(make_view(7, 1, 1, 1));
  monitor.record_update(before, after, 2);
  monitor.observe_slice(make_view(7, 2, 2, 1));
  EXPECT_EQ(monitor.get_change_count(), 0);
  monitor.observe_slice(make_view(7, 2, 2, 2));
  EXPECT_EQ(monitor.get_change_count(), 1);
}

}  // namespace
}  // namespace zinnia::lab::config_monitor_test

// EgressWindow in virtual time, behind a model of htb classes with FIFO or fq_codel leaves.

#include "gateway/port/underlay/egress_window.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <deque>
#include <list>

namespace zinnia::egress_window_test {
namespace {

constexpr uint64_t kFrameSize = 1500;
constexpr int kQuantum = 1514;
constexpr Duration kStep = 10us;

struct Tenant {
  struct Class* traffic_class = nullptr;
  size_t backlog_count = 0;
  // Of its frames in the qdisc.
  std::deque<Time> enqueue_times;
  // Of those in the device.
  std::deque<Time> completion_times;
  // As for a flow of fq_codel.
  bool is_listed = false;
  int deficit = 0;
  size_t delivered_count = 0;
  size_t dropped_count = 0;
  Time poll_time = kNever;
  // CoDel's first_above_time, which an empty queue does not reset.
  Time drop_time = kNever;
  EgressWindow::Sender sender{
      [this] { return (enqueue_times.size() + completion_times.size()) * kFrameSize; }};
};

struct Class {
  double mbit_per_s = 0;
  Duration device_delay{};
  size_t frame_count = 0;
  // Without CoDel, `new_flows` has an entry for each frame.
  std::deque<Tenant*> new_flows;
  std::deque<Tenant*> old_flows;
  Time idle_time{};
};

class EgressWindowTest : public testing::Test {
 protected:
  void set_codel(bool has_codel) {
    has_codel_ = has_codel;
    window_.set_codel(has_codel);
  }
  Class& add_class(double mbit_per_s) { return classes_.emplace_back(mbit_per_s); }
  Tenant& add_tenant(Class& traffic_class) { return tenants_.emplace_back(&traffic_class); }

  void run_for(Duration duration) {
    for (const Time end = now_ + duration; now_ < end; now_ += kStep) {
      for (Tenant& tenant : tenants_) {
        run_sender(tenant);
      }
      for (Class& traffic_class : classes_) {
        while (traffic_class.frame_count > 0 && traffic_class.idle_time <= now_) {
          dequeue_frame(traffic_class);
        }
      }
    }
  }
  static double compute_mbit_per_s(const Tenant& tenant, Duration duration) {
    return static_cast<double>(tenant.delivered_count * kFrameSize * 8) / (duration / 1.0us);
  }

  std::list<Tenant> tenants_;
  // Of each poll.
  Duration lateness_{};

 private:
  // As VxlanSender does.
  void run_sender(Tenant& tenant) {
    while (!tenant.completion_times.empty() && tenant.completion_times.front() <= now_) {
      tenant.completion_times.pop_front();
    }
    if (tenant.poll_time != kNever) {
      if (now_ < tenant.poll_time) {
        return;
      }
      tenant.poll_time = now_ + window_.get_poll_interval() + lateness_;
      if (!window_.poll_wait(tenant.sender, tenant.sender.read_queue_size(), now_)) {
        return;
      }
      tenant.poll_time = kNever;
    }
    for (; tenant.backlog_count > 0; --tenant.backlog_count) {
      if (window_.get_allowance(tenant.sender, kFrameSize, now_) == 0) {
        window_.start_wait(tenant.sender, tenant.sender.read_queue_size(), now_);
        tenant.poll_time = now_ + window_.get_poll_interval() + lateness_;
        return;
      }
      tenant.enqueue_times.push_back(now_);
      ++tenant.traffic_class->frame_count;
      if (!has_codel_ || !std::exchange(tenant.is_listed, true)) {
        tenant.deficit = kQuantum;
        tenant.traffic_class->new_flows.push_back(&tenant);
      }
      window_.record_send(tenant.sender, kFrameSize, now_);
    }
  }

  // The scheduler of RFC 8290.
  static Tenant* select_flow(Class& traffic_class) {
    while (true) {
      const bool is_new = !traffic_class.new_flows.empty();
      std::deque<Tenant*>& flows = is_new ? traffic_class.new_flows : traffic_class.old_flows;
      Tenant* const tenant = flows.front();
      if (tenant->deficit > 0 && !tenant->enqueue_times.empty()) {
        tenant->deficit -= int{kFrameSize};
        return tenant;
      }
      flows.pop_front();
      tenant->is_listed = tenant->deficit <= 0 || (is_new && !traffic_class.old_flows.empty());
      tenant->deficit += tenant->deficit <= 0 ? kQuantum : 0;
      if (tenant->is_listed) {
        traffic_class.old_flows.push_back(tenant);
      }
    }
  }

  void dequeue_frame(Class& traffic_class) {
    Tenant* const tenant =
        has_codel_ ? select_flow(traffic_class) : traffic_class.new_flows.front();
    const Duration delay = now_ - tenant->enqueue_times.front();
    tenant->enqueue_times.pop_front();
    --traffic_class.frame_count;
    if (has_codel_) {
      const bool is_late = delay >= 5ms && traffic_class.frame_count > 1;
      tenant->drop_time = is_late ? std::min(tenant->drop_time, now_ + 100ms) : kNever;
    } else {
      traffic_class.new_flows.pop_front();
    }
    if (now_ >= tenant->drop_time) {
      ++tenant->dropped_count;
      return;
    }
    ++tenant->delivered_count;
    tenant->completion_times.push_back(now_ + traffic_class.device_delay);
    // The class has a burst of one frame.
    const auto duration =
        std::chrono::duration_cast<Duration>(1us * (kFrameSize * 8 / traffic_class.mbit_per_s));
    traffic_class.idle_time = std::max(traffic_class.idle_time, now_ - duration) + duration;
  }

  EgressWindow window_;
  std::list<Class> classes_;
  bool has_codel_ = false;
  Time now_ = 1h;
};

struct Backlogs {
  double mbit_per_s = 0;
  size_t tenant_count = 0;
};

class CodelTest : public EgressWindowTest, public testing::WithParamInterface<Backlogs> {};

TEST_P(CodelTest, BacklogsLoseNoFrameAndShareTheRate) {
  const auto [mbit_per_s, tenant_count] = GetParam();
  set_codel(true);
  Class& shared_class = add_class(mbit_per_s);
  for (size_t index = 0; index < tenant_count; ++index) {
    add_tenant(shared_class).backlog_count = SIZE_MAX;
    run_for(1ms);
  }
  run_for(2s);
  for (const Tenant& tenant : tenants_) {
    EXPECT_EQ(tenant.dropped_count, 0);
    EXPECT_GT(compute_mbit_per_s(tenant, 2s), 0.7 * mbit_per_s / static_cast<double>(tenant_count));
  }
}

TEST_P(CodelTest, RepeatedStallsLoseNoFrame) {
  const auto [mbit_per_s, tenant_count] = GetParam();
  set_codel(true);
  Class& shared_class = add_class(mbit_per_s);
  for (size_t index = 0; index < tenant_count; ++index) {
    add_tenant(shared_class);
  }
  const auto frame_count = static_cast<size_t>(mbit_per_s * 25 / static_cast<double>(tenant_count));
  for (int stall = 0; stall < 3; ++stall) {
    for (Tenant& tenant : tenants_) {
      tenant.backlog_count += frame_count;
    }
    run_for(700ms);
  }
  for (const Tenant& tenant : tenants_) {
    EXPECT_EQ(tenant.delivered_count, 3 * frame_count);
  }
}

TEST_F(EgressWindowTest, SimultaneousSingleFramesAreNotDropped) {
  set_codel(true);
  Class& shared_class = add_class(10);
  for (int index = 0; index < 16; ++index) {
    add_tenant(shared_class);
  }
  for (int burst = 0; burst < 50; ++burst) {
    for (Tenant& tenant : tenants_) {
      ++tenant.backlog_count;
    }
    run_for(40ms);
  }
  for (const Tenant& tenant : tenants_) {
    EXPECT_EQ(tenant.delivered_count, 50);
  }
}

INSTANTIATE_TEST_SUITE_P(Rates, CodelTest,
                         testing::Values(Backlogs{2, 1}, Backlogs{2, 4}, Backlogs{10, 1},
                                         Backlogs{10, 4}, Backlogs{10, 16}, Backlogs{100, 4},
                                         Backlogs{100, 64}, Backlogs{1000, 1}, Backlogs{1000, 16},
                                         Backlogs{1000, 200}));

TEST_F(EgressWindowTest, LatePollsDoNotStarveAFastInterfaceWithCodel) {
  set_codel(true);
  lateness_ = 5ms;
  Tenant& tenant = add_tenant(add_class(1000));
  tenant.backlog_count = SIZE_MAX;
  run_for(1s);
  EXPECT_EQ(tenant.dropped_count, 0);
  EXPECT_GT(compute_mbit_per_s(tenant, 1s), 500);
}

class DeviceDelayTest : public EgressWindowTest,
                        public testing::WithParamInterface<std::tuple<int, int>> {};

TEST_P(DeviceDelayTest, TheWindowCoversTheDevicesQueue) {
  const auto [delay_ms, tenant_count] = GetParam();
  set_codel(true);
  Class& shared_class = add_class(100);
  shared_class.device_delay = delay_ms * 1ms;
  for (int index = 0; index < tenant_count; ++index) {
    add_tenant(shared_class).backlog_count = SIZE_MAX;
  }
  run_for(2s);
  for (const Tenant& tenant : tenants_) {
    EXPECT_GT(compute_mbit_per_s(tenant, 2s), 15.0 / tenant_count);
    EXPECT_EQ(tenant.dropped_count, 0);
  }
}

INSTANTIATE_TEST_SUITE_P(Delays, DeviceDelayTest,
                         testing::Combine(testing::Values(1, 3, 10), testing::Values(1, 4)));

class ClassTest : public EgressWindowTest,
                  public testing::WithParamInterface<std::tuple<bool, double, double>> {};

TEST_P(ClassTest, FullClassesDoNotSlowAnother) {
  const auto [has_codel, fast_mbit_per_s, slow_mbit_per_s] = GetParam();
  set_codel(has_codel);
  for (const double mbit_per_s :
       {slow_mbit_per_s, slow_mbit_per_s, slow_mbit_per_s, fast_mbit_per_s}) {
    add_tenant(add_class(mbit_per_s)).backlog_count = SIZE_MAX;
    run_for(7ms);
  }
  run_for(2s);
  double min_share = 1;
  for (const Tenant& tenant : tenants_) {
    EXPECT_EQ(tenant.dropped_count, 0);
    min_share =
        std::min(min_share, compute_mbit_per_s(tenant, 2s) / tenant.traffic_class->mbit_per_s);
  }
  if (has_codel && fast_mbit_per_s == 10 && slow_mbit_per_s == 2) {
    // GW-533: behind CoDel, a class that is too fast to be overtaken twice waits for the others.
    EXPECT_NONFATAL_FAILURE(EXPECT_GT(min_share, 0.85) << "GW-533", "GW-533");
    EXPECT_GT(min_share, 0.7);
  } else {
    EXPECT_GT(min_share, 0.85);
  }
}

INSTANTIATE_TEST_SUITE_P(Rates, ClassTest,
                         testing::Combine(testing::Bool(), testing::Values(2, 10, 500),
                                          testing::Values(0.5, 2)));

}  // namespace
}  // namespace zinnia::egress_window_test

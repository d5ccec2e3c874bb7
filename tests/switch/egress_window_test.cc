// EgressWindow in virtual time, behind a model of htb classes with FIFO or fq_codel leaves.

#include "switch/port/egress_window.h"

#include <gtest/gtest.h>

#include <deque>
#include <list>

namespace zinnia {
namespace {

constexpr uint64_t kFrameSize = 1500;
constexpr uint64_t kKernelSize = 2304;
constexpr Duration kStep = 10us;

struct Tenant {
  struct Class* traffic_class = nullptr;
  size_t backlog_count = 0;
  size_t queued_count = 0;
  size_t delivered_count = 0;
  size_t dropped_count = 0;
  Time poll_time = kNever;
  // CoDel's first_above_time, which an empty queue does not reset.
  Time drop_time = kNever;
  EgressWindow::Sender sender{[this] { return queued_count * kKernelSize; }};
};

struct Class {
  double mbit_per_s = 0;
  // With `has_codel`, the tenants are served in turn.
  std::deque<std::pair<Tenant*, Time>> queue;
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
        while (!traffic_class.queue.empty() && traffic_class.idle_time <= now_) {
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
      tenant.traffic_class->queue.emplace_back(&tenant, now_);
      ++tenant.queued_count;
      window_.record_send(tenant.sender, kKernelSize, now_);
    }
  }

  void dequeue_frame(Class& traffic_class) {
    auto& queue = traffic_class.queue;
    Tenant* const tenant = queue.front().first;
    const Time arrival_time = queue.front().second;
    queue.pop_front();
    --tenant->queued_count;
    if (has_codel_) {
      const auto frames = std::exchange(queue, {});
      for (const bool is_own : {false, true}) {
        std::ranges::copy_if(frames, std::back_inserter(queue),
                             [&](const auto& frame) { return (frame.first == tenant) == is_own; });
      }
      const bool is_late = now_ >= arrival_time + 5ms && queue.size() > 1;
      tenant->drop_time = is_late ? std::min(tenant->drop_time, now_ + 100ms) : kNever;
    }
    if (now_ >= tenant->drop_time) {
      ++tenant->dropped_count;
      return;
    }
    ++tenant->delivered_count;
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
  for (const Tenant& tenant : tenants_) {
    EXPECT_EQ(tenant.dropped_count, 0);
    EXPECT_GT(compute_mbit_per_s(tenant, 2s), 0.85 * tenant.traffic_class->mbit_per_s);
  }
}

INSTANTIATE_TEST_SUITE_P(Rates, ClassTest,
                         testing::Combine(testing::Bool(), testing::Values(2, 10, 500),
                                          testing::Values(0.5, 2)));

}  // namespace
}  // namespace zinnia

#pragma once

#include <deque>

#include "simulation/environment.h"

namespace zinnia::simulation {

// A switch or a controller: its clock, its input queue and its life cycle.
class Process {
 public:
  Process(Environment& environment, size_t index, std::string name, ProcessLocation location);
  Process(const Process&) = delete;
  Process& operator=(const Process&) = delete;
  virtual ~Process() = default;

  // Runs `action` and then polls. A paused process queues it, and a crashed one drops it.
  void post_action(Action action);
  // Posts `action` after `delay`, unless the process has crashed by then.
  void start_timer(Duration delay, Action action);

  void start_process();
  // A silent crash, like a loss of power, resets no connection.
  void crash_process(bool is_silent);
  // Pauses nest.
  void pause_process() { ++pause_count_; }
  void resume_process();

  bool is_alive() const { return is_alive_; }
  bool is_running() const { return is_alive_ && pause_count_ == 0; }
  bool is_kernel_answering() const { return is_alive_ && pause_count_ <= stop_count; }
  size_t get_queue_length() const { return queued_actions_.size(); }
  uint64_t get_start_count() const { return start_count_; }
  // Has an offset of up to a day and a drift of up to 500 ppm.
  Time read_clock() const;

  // Unique among switches and controllers.
  const size_t index;
  const std::string name;
  const size_t site;
  const size_t machine;
  // The pauses that stop only the process, so that its kernel still answers.
  int stop_count = 0;

 protected:
  virtual void handle_start() = 0;
  virtual void handle_crash(bool is_silent) = 0;
  // Returns the next deadline on this process's clock.
  virtual Time poll_core() = 0;

  Environment& environment_;

 private:
  void schedule_poll(Duration delay);
  void run_poll();

  bool is_alive_ = false;
  int pause_count_ = 0;
  uint64_t start_count_ = 0;
  Duration clock_offset_{};
  int64_t clock_drift_ppm_ = 0;
  Time poll_time_ = kNever;
  std::deque<Action> queued_actions_;
};

using Processes = std::vector<Process*>;

std::string format_names(const Processes& processes);

}  // namespace zinnia::simulation

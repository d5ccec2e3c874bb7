// However the lab ends, none of its processes and none of its tmpfs data remains.
#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_cat.h>
#include <absl/strings/str_split.h>
#include <gmock/gmock.h>

#include <csignal>
#include <map>

#include "lab/proc_files.h"
#include "lab/wait.h"
#include "system/program_test_base.h"

namespace zinnia::lab::cleanup_test {
namespace {

using ::testing::Contains;
using ::testing::HasSubstr;
using ::testing::Pair;

constexpr Duration kTimeout = 120s;
constexpr const char* kScenario = R"(
topology:
  sites:
    - name: core
      machines:
        - {name: host, count: 4, switches: [{name: s}]}
        - {name: edge, switches: [{name: gw, gateway: true}]}
tenants:
  - slice:
      name: acme
      attachments: [{name: lan, gateway: gw}, {name: wan, gateway: gw}]
      vswitches: [{name: edge, initial_switch: s1, initial_backups: [s2, s3], functions: [{meter: {}}]}]
    traffic: {packets_per_s: 100, persistent_flows: 10}
duration_s: 600
events:
  - {name: first, pause: {target: {name: s4}}}
  - {after: first, pause: {target: {name: c3}}}
)";

class CleanupTest : public ProgramTest {
 protected:
  void TearDown() override {
    if (HasFailure()) {
      run_program({"zinnia-lab", "down"});
    }
    ProgramTest::TearDown();
  }

  // The command lines of the lab's processes. Each names the lab's loopback address, its runtime
  // directory or the scenario file.
  std::map<pid_t, std::vector<std::string>> find_processes() const {
    std::map<pid_t, std::vector<std::string>> processes;
    for (const auto& entry : std::filesystem::directory_iterator("/proc")) {
      pid_t pid = 0;
      if (!absl::SimpleAtoi(entry.path().filename().string(), &pid)) {
        continue;
      }
      const std::string command_line = read_file_or_empty(entry.path() / "cmdline");
      if (absl::StrContains(command_line, ip_prefix) ||
          absl::StrContains(command_line, directory.string()) ||
          (!runtime_directory.empty() &&
           absl::StrContains(command_line, runtime_directory.string()))) {
        processes[pid] = absl::StrSplit(command_line, '\0');
      }
    }
    return processes;
  }

  // Takes the cluster's address from the lab's output, and checks that find_processes() sees it
  // all.
  void observe_cluster() {
    const std::string output = read_file_or_empty(get_output_path());
    const size_t ip_begin = output.find(" 127.");
    ASSERT_NE(ip_begin, std::string::npos) << output;
    ip_prefix = output.substr(ip_begin + 1, output.find(':', ip_begin) - ip_begin);
    std::map<std::string, int> counts_by_program;
    for (const auto& [pid, arguments] : find_processes()) {
      ++counts_by_program[std::filesystem::path(arguments[0]).filename()];
      if (const auto option = std::ranges::find(arguments, "--data-directory");
          option != arguments.end()) {
        runtime_directory = std::filesystem::path(*(option + 1)).parent_path();
      }
    }
    EXPECT_THAT(counts_by_program, Contains(Pair("etcd", 3)));
    EXPECT_THAT(counts_by_program, Contains(Pair("zinnia-controller", 3)));
    EXPECT_THAT(counts_by_program, Contains(Pair("zinnia-switch", 5)));
    EXPECT_TRUE(std::filesystem::exists(runtime_directory));
  }

  // Returns once a switch and a controller with its etcd member are paused.
  std::unique_ptr<Process> start_run() {
    auto process = start_program({"zinnia-lab", "run", write_file("scenario.yaml", kScenario)});
    EXPECT_EQ(wait_until(
                  [&] {
                    const std::string output = read_file_or_empty(get_output_path());
                    if (process->poll_exit_code().has_value()) {
                      return absl::AbortedError(output);
                    }
                    return absl::StrContains(output, "pause of c3")
                               ? absl::OkStatus()
                               : absl::UnavailableError(output);
                  },
                  kTimeout),
              absl::OkStatus());
    observe_cluster();
    return process;
  }

  absl::Status check_no_leftovers() const {
    if (const auto processes = find_processes(); !processes.empty()) {
      return absl::UnavailableError(absl::StrCat(processes.begin()->second[0], " still runs"));
    }
    return std::filesystem::exists(runtime_directory)
               ? absl::UnavailableError(runtime_directory.string() + " still exists")
               : absl::OkStatus();
  }

  // 127.X.Y.1 and a colon.
  std::string ip_prefix;
  std::filesystem::path runtime_directory;
};

TEST_F(CleanupTest, AfterAnInterrupt) {
  const auto process = start_run();
  process->send_signal(SIGINT);
  EXPECT_EQ(process->wait_for_exit(), 130);
  ASSERT_OK(check_no_leftovers());
}

TEST_F(CleanupTest, AfterTheLabIsKilled) {
  const auto process = start_run();
  process->send_signal(SIGKILL);
  ASSERT_OK(wait_until([&] { return check_no_leftovers(); }, kTimeout));
}

TEST_F(CleanupTest, AfterADaemonCrashes) {
  const auto process = start_run();
  ASSERT_FALSE(HasFailure());
  for (const auto& [pid, arguments] : find_processes()) {
    if (std::ranges::count(arguments, "s2") > 0) {
      kill(pid, SIGKILL);
    }
  }
  EXPECT_EQ(process->wait_for_exit(), 1);
  const std::string output = read_file_or_empty(get_output_path());
  EXPECT_THAT(output, HasSubstr("s2 ended with exit code 137"));
  EXPECT_THAT(output, HasSubstr("duplicated 0"));
  EXPECT_THAT(output, HasSubstr("Logs are kept in " + directory.string()));
  ASSERT_OK(check_no_leftovers());
}

TEST_F(CleanupTest, AfterUpAndDown) {
  const std::string path = write_file("scenario.yaml", kScenario);
  const ProgramResult up = run_program({"zinnia-lab", "up", path});
  ASSERT_EQ(up.exit_code, 0) << up.error;
  observe_cluster();
  // Without this file the CLI would use its default endpoint, which is not this test's.
  ASSERT_TRUE(std::filesystem::exists(directory / "zinnia" / "lab.yaml"));
  const ProgramResult move = run_program({"zinnia", "move", "acme", "--to", "s4"});
  EXPECT_EQ(move.exit_code, 0) << move.error;
  EXPECT_THAT(run_program({"zinnia-lab", "up", path}).error, HasSubstr("already up"));

  EXPECT_EQ(run_program({"zinnia-lab", "down"}).exit_code, 0);
  EXPECT_FALSE(std::filesystem::exists(directory / "zinnia" / "lab.yaml"));
  ASSERT_OK(wait_until([&] { return check_no_leftovers(); }, kTimeout));
  EXPECT_EQ(run_program({"zinnia-lab", "down"}).output, "No lab is up.\n");
}

}  // namespace
}  // namespace zinnia::lab::cleanup_test

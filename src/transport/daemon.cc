#include "transport/daemon.h"

#include <spdlog/cfg/env.h>
#include <spdlog/pattern_formatter.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>
#include <sys/resource.h>

#include <csignal>
#include <nlohmann/json.hpp>

namespace zinnia {

namespace {

// Formats the logger's name and the message as the members of a JSON object.
class JsonMembersFlag final : public spdlog::custom_flag_formatter {
 public:
  void format(const spdlog::details::log_msg& record, const std::tm& /*time*/,
              spdlog::memory_buf_t& output) override {
    const auto quote_text = [](spdlog::string_view_t text) {
      return nlohmann::json(std::string(text.data(), text.size()))
          .dump(-1, ' ', true, nlohmann::json::error_handler_t::replace);
    };
    fmt::format_to(std::back_inserter(output), R"("name":{},"message":{})",
                   quote_text(record.logger_name), quote_text(record.payload));
  }

  std::unique_ptr<custom_flag_formatter> clone() const override {
    return std::make_unique<JsonMembersFlag>();
  }
};

}  // namespace

void initialize_daemon(const std::string& name, const std::string& log_format) {
  spdlog::set_default_logger(spdlog::stderr_logger_mt(name));
  auto formatter = std::make_unique<spdlog::pattern_formatter>(spdlog::pattern_time_type::utc);
  formatter->add_flag<JsonMembersFlag>('*').set_pattern(
      log_format == "json" ? R"({"time":"%Y-%m-%dT%H:%M:%S.%fZ","level":"%l",%*})"
                           : "%Y-%m-%dT%H:%M:%S.%fZ %l %n: %v");
  spdlog::set_formatter(std::move(formatter));
  spdlog::cfg::load_env_levels();

  std::signal(SIGPIPE, SIG_IGN);

  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
}

}  // namespace zinnia

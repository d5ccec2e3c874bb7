#include "cli/commands.h"

#include <absl/time/time.h>
#include <fmt/core.h>

#include <cmath>

#include "config/scalar_text.h"
#include "spec/shard_names.h"
#include "spec/slice_validation.h"

namespace zinnia::cli {
namespace {

constexpr absl::Duration kMaxDuration = absl::Hours(24 * 365);

}  // namespace

CLI::Option* add_duration_option(CLI::App& command, const std::string& name, Duration& value,
                                 const std::string& description) {
  const auto parse_value = [name, &value](const std::string& text) {
    absl::Duration duration;
    if (!(absl::ParseDuration(text, &duration) || absl::ParseDuration(text + "s", &duration)) ||
        duration < absl::ZeroDuration() || duration > kMaxDuration) {
      throw CLI::ValidationError(
          name, fmt::format("expected a duration such as 500ms, 30s or 5m, up to {}, got \"{}\"",
                            absl::FormatDuration(kMaxDuration), text));
    }
    value = absl::ToChronoNanoseconds(duration);
  };
  return command.add_option_function<std::string>(name, parse_value, description)
      ->type_name("DURATION")
      ->default_str(absl::FormatDuration(absl::FromChrono(value)));
}

CLI::Option* add_integer_option(CLI::App& command, const std::string& name, uint64_t& value,
                                uint64_t minimum, uint64_t maximum,
                                const std::string& description) {
  const auto parse_value = [=, &value](const std::string& text) {
    const std::optional<long double> number = parse_number(text);
    if (!number || *number != std::trunc(*number) || *number < minimum || *number > maximum) {
      throw CLI::ValidationError(name, fmt::format("expected an integer from {} to {}, got \"{}\"",
                                                   minimum, maximum, text));
    }
    value = static_cast<uint64_t>(*number);
  };
  return command.add_option_function<std::string>(name, parse_value, description)->type_name("N");
}

void add_vswitch_argument(CLI::App& command, std::string& slice, std::string& vswitch) {
  const auto parse_value = [&slice, &vswitch](const std::string& text) {
    const size_t separator = text.find('/');
    slice = text.substr(0, separator);
    absl::Status status = validate_name(slice);
    if (separator != std::string::npos) {
      vswitch = text.substr(separator + 1);
      status.Update(validate_name(strip_shard_index(vswitch)));
    }
    if (!status.ok()) {
      throw CLI::ValidationError("SLICE[/VSWITCH]", std::string(status.message()));
    }
  };
  command
      .add_option_function<std::string>(
          "slice", parse_value, "A slice, one of its vswitches, or a shard such as acme/edge:2")
      ->type_name("SLICE[/VSWITCH]")
      ->required();
}

CLI::Validator make_name_validator() {
  return {[](const std::string& name) { return std::string(validate_name(name).message()); }, ""};
}

}  // namespace zinnia::cli

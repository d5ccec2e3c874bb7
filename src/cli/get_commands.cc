// `get` and `describe`.
#include <absl/time/clock.h>
#include <fmt/core.h>

#include "cli/commands.h"
#include "cli/views.h"

namespace zinnia::cli {
namespace {

// How to read one kind of object. `Key` is std::string_view for names and uint64_t for IDs.
template <typename Key, typename View, typename List>
struct Resource {
  std::string singular;
  std::string plural;
  absl::StatusOr<View> (ApiClient::*get_view)(Key);
  std::function<absl::StatusOr<List>(ApiClient&)> get_list;
  const Views<View>& (List::*get_items)() const;
  std::function<absl::Status(const View&, ApiClient&, Console&)> describe_view;
};

CLI::Option* add_key_argument(CLI::App& command, std::string& name) {
  return command.add_option("name", name, "The object's name")->check(make_name_validator());
}

CLI::Option* add_key_argument(CLI::App& command, uint64_t& id) {
  return add_integer_option(command, "id", id, 1, UINT64_MAX, "The object's ID");
}

template <typename View>
void print_single_row(const View& view, Console& console) {
  Views<View> views;
  *views.Add() = view;
  console.print_table(build_rows(views));
}

// Returns the `get` command.
template <typename Key, typename View, typename List>
CLI::App& add_resource(CommandTable& commands, CLI::App& get_group, CLI::App& describe_group,
                       const Resource<Key, View, List>& resource) {
  using StoredKey = std::conditional_t<std::is_integral_v<Key>, Key, std::string>;
  const auto key = std::make_shared<StoredKey>();
  const auto print_list = [resource](const List& list, Console& console) {
    const Views<View>& views = (list.*resource.get_items)();
    if (views.empty()) {
      console.print_note(fmt::format("There are no {}.", resource.plural));
    } else {
      console.print_table(build_rows(views));
    }
  };
  const auto run_get = [=](ApiClient& client, Console& console) {
    return *key == StoredKey{}
               ? console.print_reply(resource.get_list(client), print_list)
               : console.print_reply((client.*resource.get_view)(*key), print_single_row<View>);
  };
  const auto run_describe = [=](ApiClient& client, Console& console) {
    const absl::StatusOr<View> view = (client.*resource.get_view)(*key);
    return view.ok() ? resource.describe_view(*view, client, console) : view.status();
  };
  CLI::App& get = commands.add_command(
      resource.plural, fmt::format("List all {} or one", resource.plural), {run_get}, &get_group);
  add_key_argument(*get.alias(resource.singular), *key);
  CLI::App& describe = commands.add_command(resource.singular, "Show one " + resource.singular,
                                            {run_describe}, &describe_group);
  add_key_argument(*describe.alias(resource.plural), *key)->required();
  return get;
}

template <typename View>
auto make_describer(void (*print_details)(const View&, Console&)) {
  return [print_details](const View& view, ApiClient& /*client*/, Console& console) {
    return console.print_reply(absl::StatusOr<View>(view), print_details);
  };
}

absl::Status describe_slice(const proto::SliceView& slice, ApiClient& client, Console& console) {
  proto::DescribeSliceOutput description;
  *description.mutable_slice() = slice;
  if (auto statistics = client.get_slice_statistics(slice.name()); statistics.ok()) {
    *description.mutable_statistics() = *std::move(statistics);
  } else {
    console.print_note("warning: no statistics: " + std::string(statistics.status().message()));
  }
  return make_describer(print_slice_details)(description, client, console);
}

CLI::Option* add_time_option(CLI::App& command, const std::string& name, double& unix_time_s,
                             const std::string& description) {
  const auto parse_value = [name, &unix_time_s](const std::string& text) {
    absl::Time time;
    if (absl::Duration age; absl::ParseDuration(text, &age) && age >= absl::ZeroDuration()) {
      time = absl::Now() - age;
    } else {
      absl::ParseTime(absl::RFC3339_full, text, &time, nullptr);
    }
    if (time <= absl::UnixEpoch() || time == absl::InfiniteFuture()) {
      throw CLI::ValidationError(name, fmt::format("expected an age such as 90m, or a time after "
                                                   "1970 such as 2030-01-31T02:00:00Z, got \"{}\"",
                                                   text));
    }
    unix_time_s = absl::ToDoubleSeconds(time - absl::UnixEpoch());
  };
  return command.add_option_function<std::string>(name, parse_value, description)
      ->type_name("AGE|TIME");
}

void add_move_commands(CommandTable& commands, CLI::App& get_group, CLI::App& describe_group) {
  struct Filter {
    std::string slice;
    double since_s = 0;
    double until_s = 0;
  };
  const auto filter = std::make_shared<Filter>();
  const auto find_moves = [filter](ApiClient& client) {
    return client.find_moves(filter->slice, filter->since_s, filter->until_s);
  };
  CLI::App& get = add_resource<uint64_t, proto::MoveView, proto::MoveList>(
      commands, get_group, describe_group,
      {"move", "moves", &ApiClient::get_move, find_moves, &proto::MoveList::moves,
       make_describer(print_move_details)});
  get.add_option("--slice", filter->slice, "Only the moves of this slice")
      ->type_name("NAME")
      ->check(make_name_validator())
      ->excludes("id");
  add_time_option(get, "--since", filter->since_s, "Omit the moves that finished before this")
      ->excludes("id");
  add_time_option(get, "--until", filter->until_s, "Omit the moves that were requested after this")
      ->excludes("id");
}

}  // namespace

void add_get_commands(CommandTable& commands) {
  CLI::App& get = commands.add_group(
      "get",
      "List slices, switches, sites, capacity, gateway groups, moves, operations or reservations");
  CLI::App& describe = commands.add_group("describe", "Show a slice, switch, move or operation");
  add_resource<std::string_view, proto::SliceView, proto::SliceList>(
      commands, get, describe,
      {"slice", "slices", &ApiClient::get_slice, &ApiClient::list_slices, &proto::SliceList::slices,
       describe_slice});
  add_resource<std::string_view, proto::SwitchView, proto::SwitchList>(
      commands, get, describe,
      {"switch", "switches", &ApiClient::get_switch, &ApiClient::list_switches,
       &proto::SwitchList::switches, make_describer(print_switch_details)});
  add_move_commands(commands, get, describe);
  add_resource<uint64_t, proto::OperationView, proto::OperationList>(
      commands, get, describe,
      {"operation", "operations", &ApiClient::get_operation, &ApiClient::list_operations,
       &proto::OperationList::operations, make_describer(print_operation_details)});
  add_sites_command(commands, get);
  add_capacity_command(commands, get);
  add_gateway_groups_command(commands, get);
  add_reservation_commands(commands, get);
}

}  // namespace zinnia::cli

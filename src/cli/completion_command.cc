// `completion`.
#include <absl/strings/str_join.h>
#include <fmt/core.h>

#include "cli/commands.h"

namespace zinnia::cli {
namespace {

// Returns one assignment for `command` and for each command under it: the words that may follow.
std::string list_words(const CLI::App& command, const std::string& path,
                       std::vector<std::string> words) {
  for (const CLI::Option* option : command.get_options()) {
    for (const std::string& name : option->get_lnames()) {
      words.push_back("--" + name);
    }
  }
  const std::vector<std::string> options = words;
  std::string assignments;
  for (const CLI::App* subcommand : command.get_subcommands({})) {
    words.push_back(subcommand->get_name());
    assignments += list_words(*subcommand, path + "/" + subcommand->get_name(), options);
  }
  return fmt::format("    [{}]='{}'\n{}", path, absl::StrJoin(words, " "), assignments);
}

std::string format_script(const CLI::App& root) {
  return fmt::format(R"script(_zinnia() {{
  local -A words=(
{}  )
  local command=zinnia word
  for word in "${{COMP_WORDS[@]:1:COMP_CWORD-1}}"; do
    if [[ $word =~ ^[a-z-]+$ && -n ${{words[$command/$word]}} ]]; then
      command+=/$word
    fi
  done
  if [[ $3 != -f && $3 != --file* ]]; then
    mapfile -t COMPREPLY < <(compgen -W "${{words[$command]}}" -- "$2")
  fi
}}
complete -o default -F _zinnia zinnia
)script",
                     list_words(root, "zinnia", {}));
}

}  // namespace

void add_completion_command(CommandTable& commands) {
  const auto print_script = [&commands](ApiClient& /*client*/, Console& console) {
    console.print_text(format_script(commands.get_root()));
    return absl::OkStatus();
  };
  commands.add_command("completion", "Print the Bash completion script",
                       {.handler = print_script, .needs_endpoints = false});
}

}  // namespace zinnia::cli

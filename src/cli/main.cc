#include <unistd.h>

#include <csignal>
#include <iostream>

#include "cli/program.h"

int main(int argc, char** argv) {
  // A controller that closes its connection must cause a failover, not end the process.
  std::signal(SIGPIPE, SIG_IGN);
  zinnia::cli::Console console(std::cout, std::cerr, isatty(STDERR_FILENO) == 1);
  return zinnia::cli::run_program({argv + 1, argv + argc}, ZINNIA_VERSION, console);
}

#include "lab/console.h"

#include <cmath>
#include <iostream>

#include "lab/wait.h"

namespace zinnia::lab {

void print_line(const std::string& text) {
  static const Time start = read_clock();
  std::cout << fmt::format("[{:6.1f} s] {}\n", to_seconds(read_clock() - start), text)
            << std::flush;
}

std::string format_count(double count) {
  return fmt::to_string(fmt::group_digits(static_cast<uint64_t>(std::llround(count))));
}

}  // namespace zinnia::lab

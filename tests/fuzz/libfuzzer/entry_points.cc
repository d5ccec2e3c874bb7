// Runs the target that ZINNIA_FUZZ_TARGET names, after adding its seeds to ZINNIA_FUZZ_CORPUS.
// Without a target, it prints their names.
#include <cstdlib>
#include <fstream>
#include <iostream>

#include "fuzz/fuzz_target.h"

namespace {

const zinnia::fuzz::FuzzTarget* selected_target = nullptr;

}  // namespace

// NOLINTBEGIN(readability-identifier-naming): libFuzzer defines these names.
extern "C" int LLVMFuzzerInitialize(int* /*argc*/, char*** /*argv*/) {
  const char* name = std::getenv("ZINNIA_FUZZ_TARGET");
  for (const zinnia::fuzz::FuzzTarget* target : zinnia::fuzz::get_targets()) {
    if (name == nullptr) {
      std::cout << target->name << "\n";
    } else if (target->name == name) {
      selected_target = target;
    }
  }
  if (name == nullptr) {
    std::exit(EXIT_SUCCESS);
  }
  zinnia::fuzz::check_invariant(selected_target != nullptr, "ZINNIA_FUZZ_TARGET names a target");
  if (const char* directory = std::getenv("ZINNIA_FUZZ_CORPUS")) {
    for (int index = 0; const zinnia::ByteVector& seed : selected_target->make_seeds()) {
      std::ofstream(std::string(directory) + "/seed-" + std::to_string(index++))
          << std::string(seed.begin(), seed.end());
    }
  }
  return 0;
}

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  selected_target->run_input({data, size});
  return 0;
}
// NOLINTEND(readability-identifier-naming)

#include "switch/fault_guard.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <sys/mman.h>

#include <ctime>

namespace zinnia::fault_guard_test {
namespace {

using enum FunctionGuard::Outcome;
using testing::HasSubstr;

// The sanitizers cannot instrument these.
void read_address(uintptr_t address) { asm volatile("cmpb $0, (%0)" : : "r"(address) : "cc"); }
void write_address(uintptr_t address) { asm volatile("movb $0, (%0)" : : "r"(address)); }
void push_onto_stack(uintptr_t address) { asm volatile("mov %0, %%rsp; push %0" : : "r"(address)); }
void divide_by_zero() { asm volatile("xor %%eax, %%eax; div %%eax" : : : "eax", "edx", "cc"); }

class FaultGuardTest : public testing::Test {
 protected:
  ~FaultGuardTest() override { munmap(page, 1); }

  void* page = mmap(nullptr, 1, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  uintptr_t invalid_address = reinterpret_cast<uintptr_t>(page) + 64;
  FaultGuard guard;
};

TEST_F(FaultGuardTest, ContainsRepeatedFaultsThatWriteNothing) {
  for (int round = 0; round < 3; ++round) {
    EXPECT_EQ(guard.run_call([&] { read_address(invalid_address); }), kContainedFault);
    EXPECT_EQ(guard.run_call([] { write_address(8); }), kContainedFault);
    EXPECT_THAT(guard.describe_fault(), HasSubstr("SIGSEGV for address 0x8 at program offset"));
    EXPECT_EQ(guard.run_call(divide_by_zero), kContainedFault);
    EXPECT_EQ(guard.run_call([] { __builtin_trap(); }), kContainedFault);
    EXPECT_EQ(guard.run_call([] { throw std::out_of_range("index 7"); }), kContainedFault);
    EXPECT_EQ(guard.describe_fault(), "exception: index 7");
    EXPECT_EQ(guard.run_call([] {}), kCompleted);
  }
}

TEST_F(FaultGuardTest, ReportsEverySignOfCorruptMemoryAsFatal) {
  EXPECT_EQ(guard.run_call([&] { write_address(invalid_address); }), kFatalFault);
  EXPECT_EQ(guard.run_call([&] { push_onto_stack(invalid_address); }), kFatalFault);
  EXPECT_EQ(guard.run_call([] { read_address(0x4141414141414141); }), kFatalFault);
  EXPECT_EQ(guard.run_call([&] { timegm(static_cast<tm*>(page)); }), kFatalFault);
  EXPECT_EQ(guard.run_call([] { throw std::bad_alloc(); }), kFatalFault);
  EXPECT_EQ(guard.run_call([] { std::abort(); }), kFatalFault);
}

TEST_F(FaultGuardTest, OtherFaultsAndSentSignalsStillEndTheProcess) {
  EXPECT_EQ(guard.run_call(divide_by_zero), kContainedFault);
  EXPECT_DEATH(read_address(invalid_address), "");
  EXPECT_DEATH(guard.run_call([] { kill(getpid(), SIGABRT); }), "");
}

}  // namespace
}  // namespace zinnia::fault_guard_test

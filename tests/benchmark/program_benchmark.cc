// A tenant's program that counts flows, beside the built-in functions, on one core.
#include <google/protobuf/text_format.h>

#include "benchmark/benchmark_support.h"
#include "bpf_linker/program_files.h"
#include "function/program/program_config.h"
#include "jit/program_compiler.h"
#include "packet/frame_builder.h"
#include "paths/paths.h"

namespace zinnia {
namespace {

enum class Subject { kFirewall, kMeter, kCompiled, kInterpreted };

ConfigPointer compile_subject(Subject subject) {
  static bpf::ProgramCompiler compiler;
  proto::VSwitchConfig config;
  google::protobuf::TextFormat::ParseFromString(
      "ports {name: 'inside'} ports {name: 'outside'} limits {program_cpu: 1} "
      "functions {id: 1 firewall {rules {action: ACTION_ALLOW}}}",
      &config);
  if (subject == Subject::kMeter) {
    config.mutable_functions(0)->mutable_meter();
  } else if (subject != Subject::kFirewall) {
    const proto::ProgramModule module =
        bpf::build_module(get_source_path("scenarios/programs/flow_meter.c"), "").value();
    proto::ProgramSpec& program = *config.mutable_functions(0)->mutable_program();
    program.set_module(bpf::encode_module(module));
    program.mutable_secret()->Resize(2, 0);
    for (int index = 0; index < module.tables_size(); ++index) {
      program.add_table_ids(2 + index);
    }
  }
  ConfigPointer compiled = compile_config(config).value();
  if (subject == Subject::kCompiled) {
    const LoadedProgram& program = *find_loaded_program(*compiled);
    program.machine_code = compiler.compile_code(*program.code).value();
  }
  return compiled;
}

// Argument: the flow count, or zero if every packet opens a flow. The time includes parsing, the
// undo log and the change set, in turns of 256 packets.
void measure_flows(benchmark::State& state, Subject subject) {
  Replica primary({});
  primary.pipeline.install_config(compile_subject(subject));
  std::vector<ByteVector> frames(kMaxBatchSize, build_frame({.payload_size = 18}));
  const std::vector<MutableBytes> views(frames.begin(), frames.end());
  ByteVector changes;
  CallTimer timer;
  const auto run_turn = [&](auto get_flow) {
    for (ByteVector& frame : frames) {
      // The ports select the flow, and the UDP checksum is absent.
      store_be32(&frame[34], get_flow());
      store_be16(&frame[40], 0);
    }
    timer.time_call([&] {
      for (size_t begin = 0; begin < views.size(); begin += primary.pipeline.get_batch_limit()) {
        primary.pipeline.run_functions(
            0, std::span(views).subspan(begin, primary.pipeline.get_batch_limit()), 0s);
      }
      primary.commit_changes(changes);
    });
  };
  uint32_t flow_count = 0;
  while (flow_count < state.range(0)) {
    run_turn([&] { return flow_count++; });
  }
  timer = {};
  uint64_t counter = 0;
  while (state.KeepRunningBatch(kMaxBatchSize)) {
    run_turn([&] { return state.range(0) == 0 ? flow_count++ : pick_flow(counter, flow_count); });
  }
  timer.report_calls(state, "primary", state.iterations());
  if (primary.drops.get_total() != 0 || primary.store.get_flow_count() != flow_count) {
    state.SkipWithError("packets were dropped, or flows are missing");
  }
}

void select_flow_counts(benchmark::internal::Benchmark* benchmark) {
  benchmark->Arg(1024)->Arg(1 << 20)->Arg(0)->Iterations(2'000'000);
}
BENCHMARK_CAPTURE(measure_flows, firewall, Subject::kFirewall)->Apply(select_flow_counts);
BENCHMARK_CAPTURE(measure_flows, meter, Subject::kMeter)->Apply(select_flow_counts);
BENCHMARK_CAPTURE(measure_flows, compiled, Subject::kCompiled)->Apply(select_flow_counts);
BENCHMARK_CAPTURE(measure_flows, interpreted, Subject::kInterpreted)->Apply(select_flow_counts);

}  // namespace
}  // namespace zinnia

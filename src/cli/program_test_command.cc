// `program test`, which runs a program on capture files without a cluster.
#include <fmt/format.h>
#include <pcap/pcap.h>

#include <filesystem>

#include "base/page_allocator.h"
#include "base/protocol.h"
#include "bpf_linker/program_files.h"
#include "cli/commands.h"
#include "cli/format.h"
#include "cli/program_entries.h"
#include "cli/slice_files.h"
#include "function/pipeline.h"
#include "function/program/loaded_program.h"
#include "function/program/program_limits.h"
#include "spec/slice_defaults.h"
#include "state/state_store.h"

namespace zinnia::cli {
namespace {

// In the order of the vswitch's ports.
constexpr std::array kTestPortNames = {"inside", "outside"};
// All packets and their notes are in memory.
constexpr size_t kMaxTestPacketCount = 1'000'000;

using PcapHandle = std::unique_ptr<pcap_t, decltype(&pcap_close)>;

struct ProgramTestOptions {
  std::string path;
  std::string name;
  // By port.
  std::array<std::string, 2> input_paths;
  std::array<std::string, 2> output_paths;
  bool is_quiet = false;
};

struct TestFrame {
  Time time;
  uint32_t port;
  uint64_t number;
  ByteVector bytes;
};

// Returns a slice with the program of a C source or an object file, and the default limits.
absl::StatusOr<proto::SliceSpec> make_program_slice(const ProgramTestOptions& options) {
  const absl::StatusOr<proto::ProgramModule> module = bpf::build_module(options.path, options.name);
  if (!module.ok()) {
    return module.status();
  }
  proto::SliceSpec slice;
  slice.mutable_limits()->set_program_cpu(1);
  proto::VSwitchSpec& vswitch = *slice.add_vswitches();
  vswitch.set_name(options.name);
  vswitch.add_functions()->mutable_program()->set_module(bpf::encode_module(*module));
  return slice;
}

absl::StatusOr<std::vector<SliceDocument>> load_test_slices(const ProgramTestOptions& options) {
  if (const std::string extension = std::filesystem::path(options.path).extension();
      extension != ".c" && extension != ".o") {
    return load_slice_files({options.path});
  }
  absl::StatusOr<proto::SliceSpec> slice = make_program_slice(options);
  if (!slice.ok()) {
    return slice.status();
  }
  return std::vector<SliceDocument>{{.spec = *std::move(slice)}};
}

// Returns a vswitch that has only the selected program, without its IDs.
absl::StatusOr<proto::VSwitchConfig> select_program(const ProgramTestOptions& options) {
  absl::StatusOr<std::vector<SliceDocument>> documents = load_test_slices(options);
  if (!documents.ok()) {
    return documents.status();
  }
  proto::VSwitchConfig config;
  for (SliceDocument& document : *documents) {
    apply_defaults(document.spec);
    for (const proto::VSwitchSpec& vswitch : document.spec.vswitches()) {
      const proto::FunctionSpec* function = find_program(vswitch.functions());
      if (function != nullptr && (options.name.empty() || options.name == vswitch.name())) {
        config.set_name(vswitch.name());
        *config.mutable_limits() = document.spec.limits();
        *config.add_functions() = *function;
      }
    }
  }
  if (config.functions_size() != 1) {
    return absl::InvalidArgumentError(fmt::format(
        "{} has {} vswitches with a program{}; expected 1, which --select can name", options.path,
        config.functions_size(), options.name.empty() ? "" : " and the name " + options.name));
  }
  return config;
}

absl::Status read_test_frames(const std::string& path, uint32_t port,
                              std::vector<TestFrame>& frames) {
  std::array<char, PCAP_ERRBUF_SIZE> error{};
  const PcapHandle file(pcap_open_offline_with_tstamp_precision(
                            path.c_str(), PCAP_TSTAMP_PRECISION_NANO, error.data()),
                        pcap_close);
  if (file == nullptr || pcap_datalink(file.get()) != DLT_EN10MB) {
    return absl::InvalidArgumentError(fmt::format(
        "cannot read {}: {}", path, file == nullptr ? error.data() : "it has no Ethernet frames"));
  }
  pcap_pkthdr* header = nullptr;
  const u_char* data = nullptr;
  int result = 0;
  for (uint64_t number = 1; (result = pcap_next_ex(file.get(), &header, &data)) == 1; ++number) {
    if (header->caplen != header->len || header->len < kMinPacketSize ||
        header->len > kMaxPacketSize) {
      return absl::InvalidArgumentError(
          fmt::format("{}: frame {} has {} of {} bytes; expected a whole frame of {} to {}", path,
                      number, header->caplen, header->len, kMinPacketSize, kMaxPacketSize));
    }
    if (frames.size() == kMaxTestPacketCount) {
      return absl::InvalidArgumentError(
          fmt::format("{}: the input exceeds {} frames", path, kMaxTestPacketCount));
    }
    frames.push_back({static_cast<uint32_t>(header->ts.tv_sec) * 1s + header->ts.tv_usec * 1ns,
                      port, number, ByteVector(data, data + header->len)});
  }
  return result == PCAP_ERROR_BREAK ? absl::OkStatus()
                                    : absl::InvalidArgumentError(fmt::format(
                                          "cannot read {}: {}", path, pcap_geterr(file.get())));
}

absl::Status write_test_frames(const std::string& path, uint32_t port,
                               const std::vector<TestFrame>& frames) {
  const PcapHandle handle(
      pcap_open_dead_with_tstamp_precision(DLT_EN10MB, kMaxPacketSize, PCAP_TSTAMP_PRECISION_NANO),
      pcap_close);
  const std::unique_ptr<pcap_dumper_t, decltype(&pcap_dump_close)> dumper(
      pcap_dump_open(handle.get(), path.c_str()), pcap_dump_close);
  if (dumper == nullptr) {
    return absl::InternalError(fmt::format("cannot write {}", pcap_geterr(handle.get())));
  }
  for (const TestFrame& frame : frames) {
    if (frame.port == port) {
      const auto size = static_cast<uint32_t>(frame.bytes.size());
      const pcap_pkthdr header{{frame.time / 1s, (frame.time % 1s).count()}, size, size};
      pcap_dump(reinterpret_cast<u_char*>(dumper.get()), &header, frame.bytes.data());
    }
  }
  return pcap_dump_flush(dumper.get()) == 0
             ? absl::OkStatus()
             : absl::InternalError(fmt::format("cannot write {}: {}", path,
                                               std::generic_category().message(errno)));
}

// The pipeline that a switch would run, on the clock of the capture.
class OfflineVSwitch {
 public:
  absl::Status install_program(proto::VSwitchConfig config) {
    proto::FunctionSpec& function = *config.mutable_functions(0);
    load_program(function.program(), program_);
    function.set_id(1);
    for (size_t index = 0; index < program_.tables.size(); ++index) {
      function.mutable_program()->add_table_ids(function.id() + 1 + index);
    }
    function.mutable_program()->mutable_secret()->Resize(2, 0);
    for (const char* name : kTestPortNames) {
      config.add_ports()->set_name(name);
    }
    name_ = config.name();
    return pipeline_.apply_config(config);
  }

  void process_frame(TestFrame& input, Time clock, proto::ProgramTestOutput& result,
                     std::vector<TestFrame>& outputs) {
    while (pipeline_.get_next_timer(clock_) < clock) {
      clock_ = pipeline_.get_next_timer(clock_);
      pipeline_.run_timers(clock_);
    }
    clock_ = clock;
    std::exchange(drops_, {}).add_to(*result.mutable_drops());
    std::vector<std::string> notes;
    pipeline_.record_notes(&notes);
    const MutableBytes frame = input.bytes;
    for (const Pipeline::Output& output :
         pipeline_.process_frames(input.port, {&frame, 1}, clock)) {
      outputs.push_back({input.time, output.port, 0, {output.frame.begin(), output.frame.end()}});
      notes.push_back(
          fmt::format("output {} bytes on {}", output.frame.size(), kTestPortNames[output.port]));
    }
    pipeline_.record_notes(nullptr);
    if (google::protobuf::Map<std::string, uint64_t> drops; drops_.get_total() != 0) {
      drops_.add_to(drops);
      notes.push_back("drop " + format_counters(drops));
    }
    std::exchange(drops_, {}).add_to(*result.mutable_drops());
    ByteVector changes;
    store_.write_changes(changes);
    proto::ProgramTestOutput::Packet& packet = *result.add_packets();
    packet.set_port(kTestPortNames[input.port]);
    packet.set_number(input.number);
    packet.mutable_notes()->Add(notes.begin(), notes.end());
  }

  absl::Status read_state(proto::ProgramTestOutput& result) const {
    google::protobuf::RepeatedPtrField<proto::FunctionStatistics> statistics;
    pipeline_.read_statistics(statistics);
    *result.mutable_counters() = statistics[0].counters();
    result.mutable_counters()->erase("run interpreted");
    google::protobuf::RepeatedPtrField<proto::Flow> flows;
    for (uint64_t cursor = 0; (cursor = pipeline_.read_flows(cursor, 1000, clock_, flows)) != 0;) {
    }
    absl::Status status;
    for (proto::Flow& flow : flows) {
      flow.set_vswitch(name_);
      status.Update(append_program_entry(program_.module, flow, *result.mutable_entries()));
    }
    return status;
  }

 private:
  std::string name_;
  LoadedProgram program_;
  HeapPageAllocator allocator_;
  StateStore store_{allocator_};
  DropCounters drops_;
  Pipeline pipeline_{store_, drops_};
  Time clock_{};
};

void print_test_output(const proto::ProgramTestOutput& result, Console& console) {
  std::vector<Row> rows{{"FRAME", "STEP"}};
  for (const proto::ProgramTestOutput::Packet& packet : result.packets()) {
    for (const std::string& note : packet.notes()) {
      rows.push_back({fmt::format("{} {}", packet.port(), packet.number()), note});
    }
  }
  console.print_section("Packets", rows);
  console.print_section("Entries", make_entry_rows(result.entries()));
  rows = {{"NAME", "VALUE"}};
  for (const auto& [prefix, counters] :
       {std::pair("", &result.counters()), std::pair("drop ", &result.drops())}) {
    for (const auto& [name, value] : std::map(counters->begin(), counters->end())) {
      rows.push_back({prefix + name, std::to_string(value)});
    }
  }
  console.print_section("Counters", rows);
}

absl::Status test_program(const ProgramTestOptions& options, ApiClient& /*client*/,
                          Console& console) {
  if (std::ranges::all_of(options.input_paths, &std::string::empty)) {
    return absl::InvalidArgumentError("--inside or --outside is required");
  }
  OfflineVSwitch vswitch;
  const absl::StatusOr<proto::VSwitchConfig> config = select_program(options);
  absl::Status status = config.ok() ? vswitch.install_program(*config) : config.status();
  std::vector<TestFrame> inputs;
  for (uint32_t port = 0; port < kTestPortNames.size(); ++port) {
    if (!options.input_paths[port].empty()) {
      status.Update(read_test_frames(options.input_paths[port], port, inputs));
    }
  }
  if (!status.ok()) {
    return status;
  }
  std::ranges::sort(inputs, {}, [](const TestFrame& frame) {
    return std::tuple(frame.time, frame.port, frame.number);
  });
  proto::ProgramTestOutput result;
  std::vector<TestFrame> outputs;
  for (TestFrame& input : inputs) {
    vswitch.process_frame(input, input.time - inputs.front().time, result, outputs);
    if (options.is_quiet) {
      result.clear_packets();
    }
  }
  status = vswitch.read_state(result);
  for (uint32_t port = 0; port < kTestPortNames.size(); ++port) {
    if (!options.output_paths[port].empty()) {
      status.Update(write_test_frames(options.output_paths[port], port, outputs));
    }
  }
  if (status.ok() && !console.print_if_structured(result)) {
    print_test_output(result, console);
  }
  return status;
}

}  // namespace

void add_program_test_command(CommandTable& commands, CLI::App& group) {
  const auto options = std::make_shared<ProgramTestOptions>();
  CLI::App& command = commands.add_command("test", "Run a program on pcap files, without a cluster",
                                           {bind_options(test_program, options), false}, &group);
  command.add_option("FILE", options->path, "A slice file, a C source or an object file")
      ->required();
  command.add_option("--select", options->name, "The vswitch or XDP function, among several")
      ->type_name("NAME");
  for (uint32_t port = 0; port < kTestPortNames.size(); ++port) {
    const std::string name = kTestPortNames[port];
    command.add_option("--" + name, options->input_paths[port], "Frames that arrive on " + name)
        ->type_name("PCAP");
    command
        .add_option("--write-" + name, options->output_paths[port],
                    "Write the frames that leave on " + name)
        ->type_name("PCAP");
  }
  command.add_flag("--quiet", options->is_quiet, "Omit the steps of each packet");
}

}  // namespace zinnia::cli
